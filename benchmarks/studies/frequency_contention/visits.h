// The frames around a visit: the child's announcement to its cell, and the parent's response.
#pragma once
#include "frames.h"

constexpr double RESPONSE_MARGIN_S = 0.35;  // For channel access and the visitor's latency.

// A response precedes every other frame, and must end before the visitor leaves. Returns whether one is
// pending.
bool serve_visitor(int index) {
  Node& node = nodes[index];
  int visitor = std::ranges::min_element(node.neighbors, {}, &Neighbor::response_due_s) - node.neighbors;
  Neighbor& child = node.neighbors[visitor];
  if (child.response_due_s == NEVER) return false;
  if (child.response_due_s > now_s)
    return tune_modem(index, node.home_frequency), set_timer(index, child.response_due_s), true;
  child.response_due_s = NEVER;
  double available_s = child.visit_end_s - now_s - RESPONSE_MARGIN_S;
  if (available_s < compute_airtime_s(20)) return serve_visitor(index);
  auto frame = create_frame(index, node.home_frequency, visitor);
  int fitting_bytes =
      (available_s - compute_airtime_s(frame->size)) / (compute_airtime_s(100) - compute_airtime_s(0)) * 100;
  int payload_max = limit_payload(*frame, min<double>(fitting_bytes, max(option::down_payload_max, 130.)));
  frame->has_more = add_packets(index, *frame, visitor, payload_max, true) && frame->items.size();
  return send_frame(frame), true;
}

// The announcement also carries the pending acknowledgements.
void announce_absence(int index) {
  auto frame = create_frame(index, nodes[index].cell_frequency);
  frame->absence_s = get_linger_s(index) + 1, frame->size++, nodes[index].has_announced = true;
  send_frame(frame);
}
