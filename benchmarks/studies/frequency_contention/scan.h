// A handheld's change of relay, and its search for relays on other frequencies.
#pragma once
#include "messaging.h"
#include "tuning.h"

constexpr double USABLE_LEVEL_DB = 5, URGENT_SCAN_INTERVAL_S = 20;

// After a change of frequency, the old relay's answers are out of reach, so accepted requests are sent again.
void attach_handheld(Node& node, int relay) {
  if (!is_on_cell_frequency(node, relay)) {
    for (int other = 0; other < RELAY_COUNT; other++)
      if (is_on_cell_frequency(node, other)) node.neighbors[other].level_db = estimate_level_db(node, other);
    node.attached_s = now_s, node.epoch++, node.is_attached = false, switch_count++;
    node.last_scan_db = node.neighbors[relay].level_db;
    for (auto& entry : node.queue)
      if (entry->is_accepted && entry->due_s < NEVER) entry->is_accepted = false, entry->due_s = now_s;
  }
  node.parent = relay;
}

// Lists every frequency. Those of remembered relays come last, because the scan starts at the end.
void start_scan(Node& node, bool is_urgent) {
  double levels_db[FREQUENCY_COUNT_MAX];
  node.scan_frequencies.clear();
  for (int frequency = 0; frequency < option::frequencies; frequency++)
    node.scan_frequencies.push_back(frequency), levels_db[frequency] = draw_uniform() - 100;
  for (int relay = 0; relay < RELAY_COUNT; relay++)
    if (relay != node.parent && node.neighbors[relay].heard_s > -NEVER)
      levels_db[nodes[relay].home_frequency] =
          max(levels_db[nodes[relay].home_frequency], node.neighbors[relay].level_db);
  std::ranges::sort(node.scan_frequencies, {}, [&](int frequency) { return levels_db[frequency]; });
  node.is_scan_urgent = is_urgent, node.last_scan_s = now_s;
  node.last_scan_db = estimate_level_db(node, node.parent);
}

// An urgent scan precedes the queue. It starts when the relay is silent or does not acknowledge.
void check_scan(int index) {
  Node& node = nodes[index];
  if (!is_multifrequency() || !option::scan) return;
  Neighbor& relay = node.neighbors[node.parent];
  double level_db = estimate_level_db(node, node.parent),
         silence_s = now_s - max(relay.heard_s, node.attached_s);
  bool is_silent = silence_s > max(option::lost_s, 1.2 * option::beacon_s);
  bool is_lost =
      is_silent || (relay.failure_count >= option::scan_failures && level_db < option::scan_db + 3);
  bool is_scanning = node.scan_frequencies.size() || now_s < node.scan_end_s;
  bool is_weak = level_db < option::scan_db && (level_db < node.last_scan_db - option::scan_drop_db ||
                                                now_s > node.last_scan_s + option::scan_period_s);
  if (is_silent) relay.level_db = min(relay.level_db, 3.);
  if (is_lost ? !node.is_scan_urgent && now_s > node.urgent_scan_s + URGENT_SCAN_INTERVAL_S
              : is_weak && !is_scanning)
    start_scan(node, is_lost), set_timer(index, now_s);
}

double get_scan_due_s(const Node& node) {
  if (node.scan_frequencies.empty() || (node.queue.size() && !node.is_scan_urgent)) return NEVER;
  return node.is_scan_urgent ? node.scan_end_s : node.scan_end_s + option::scan_pause_s;
}

// Tunes to the next frequency. solicited_db is the level that a relay there must exceed to be of use.
void start_scan_step(int index) {
  Node& node = nodes[index];
  node.scan_frequency = node.scan_frequencies.back(), node.scan_frequencies.pop_back(), scan_step_count++;
  node.scan_end_s = now_s + option::retune_s + option::scan_wait_s;
  tune_modem(index, node.scan_frequency);
  node.scan_start_s = now_s,
  node.solicited_db = node.is_scan_urgent ? -99 : estimate_level_db(node, node.parent);
}

// An idle handheld sends an update if it is on a new frequency, or if another relay is clearly better.
void check_attachment(int index) {
  Node& node = nodes[index];
  if (node.queue.size() || now_s < node.scan_end_s) return;
  double level_db = estimate_level_db(node, node.parent);
  double threshold_db = is_multifrequency() ? option::scan_db : 0;
  bool has_moved =
      level_db < threshold_db && estimate_level_db(node, select_relay(node)) > max(4., level_db + 3);
  if (has_moved || !node.is_attached) enqueue_packet(index, {0, UPDATE, true, index, -1, 0});
}

// A remembered relay that did not answer loses 6 dB. A usable relay ends the urgency, and a strong one the
// scan.
void finish_scan_step(int index) {
  Node& node = nodes[index];
  if (node.is_scan_urgent) node.urgent_scan_s = now_s;
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    Neighbor& neighbor = node.neighbors[relay];
    if (nodes[relay].home_frequency != node.scan_frequency) continue;
    if (neighbor.heard_s < node.scan_start_s && option::solicit)
      neighbor.level_db = min(neighbor.level_db, max(node.solicited_db, neighbor.level_db - 6));
    if (neighbor.heard_s < node.scan_start_s || neighbor.level_db < USABLE_LEVEL_DB) continue;
    node.is_scan_urgent = false;
    if (neighbor.level_db > option::scan_db + 3) node.scan_frequencies.clear();
  }
  node.scan_start_s = NEVER, node.is_scan_urgent &= !node.scan_frequencies.empty();
  check_attachment(index);
}

// Each handheld also sends a report of 10 bytes at random times.
void check_location(int index) {
  double interval_s = is_multifrequency() ? 15 : 60;
  if (is_multifrequency() && now_s < nodes[index].last_frame_s + 600)
    for (Neighbor& neighbor : nodes[index].neighbors) neighbor.failure_count *= 0.92;
  check_attachment(index);
  check_scan(index);
  if (draw_uniform() < interval_s / option::report_s) enqueue_packet(index, {0, UPDATE, true, index, -1, 10});
  call_at(now_s + interval_s, [=] { check_location(index); });
}
