// A relay integrates the share of frames that are retries, and nodes in range back off by 2^level.
#pragma once
#include "state.h"

double update_congestion(Node& node, double change = 0) {
  double level = max(0., node.congestion - option::congestion_decay_per_s * (now_s - node.congestion_at_s));
  node.congestion_at_s = now_s;
  return node.congestion = std::clamp(level + change, 0., option::congestion_max);
}

void record_attempt(Node& relay, bool is_retry, double weight) {
  update_congestion(relay, weight * option::congestion_gain * (is_retry - option::retry_target));
}

double get_congestion_window_s(Node& node) {
  return (exp2(update_congestion(node)) - 1) *
         (node.role == HANDHELD ? option::handheld_window_s : option::relay_window_s);
}

double draw_backoff_s(Node& node, const Entry& entry) {
  bool is_handheld = node.role == HANDHELD;
  double age_factor = is_handheld ? exp((entry.queued_s - now_s) / option::age_scale_s) : 1;
  double window_s = draw_uniform() * get_congestion_window_s(node) * age_factor;
  window_s += draw_uniform() * (is_handheld ? option::handheld_retry_window_s : option::retry_window_s);
  return window_s * (messages[entry.packet.message].is_emergency ? 0.35 : 1);
}
