// The link layer's sending side: which frame is next, when, and on which frequency.
#pragma once
#include "reservations.h"
#include "visits.h"

constexpr int SOLICITATION_BYTES = 13;

// Returns when batching lets a relay send `entry`. Retries, emergencies and a full frame are not held.
double get_batch_end_s(const Node& node, const Entry& entry, int queued_bytes) {
  const Message& message = messages[entry.packet.message];
  if (entry.attempt_count || message.is_emergency) return 0;
  if (!is_relay(entry.next_hop)) return node.role == GATEWAY ? node.last_hop_sent_s + option::cell_hold_s : 0;
  if (entry.next_hop == node.parent) return queued_bytes < option::payload_max ? node.up_due_s : 0;
  double hold_s = node.role == GATEWAY ? option::hold_s : option::relay_hold_s;
  if (get_linger_s(entry.next_hop))
    hold_s = node.role == GATEWAY ? option::push_hold_s : option::relay_push_hold_s;
  return node.neighbors[entry.next_hop].last_sent_s + hold_s;
}

// The next frame: its time, its frequency, and the next hop of its packets, which is -1 if any will do.
struct Candidate {
  double due_s = NEVER;
  int frequency, target = -1;
  bool is_beacon = false;
};

// Returns the first due packet in queue order, else a due acknowledgement or beacon, else the earliest of
// them.
Candidate select_candidate(int index) {
  Node& node = nodes[index];
  Candidate best;
  auto consider = [&](double due_s, int frequency, int target, bool is_beacon = false) {
    if (frequency == node.silence_frequency) due_s = max(due_s, node.silence_end_s);
    if (due_s < best.due_s && best.due_s > now_s) best = {due_s, frequency, target, is_beacon};
  };
  int upward_bytes = 0;
  for (auto& entry : node.queue)
    if (entry->packet.is_upward && entry->due_s <= now_s)
      upward_bytes += entry->packet.size + option::up_header;
  for (auto& entry : node.queue) {
    bool is_visit = is_relay(index) && entry->next_hop == node.parent && get_linger_s(index);
    double due_s = max(entry->due_s, is_visit ? node.leave_s : node.gap_end_s);
    if (is_relay(index)) due_s = max(due_s, get_batch_end_s(node, *entry, upward_bytes));
    if (due_s > now_s) {
      consider(due_s, -1, -1);
      continue;
    }
    int next_hop = is_relay(index) ? entry->next_hop : select_first_hop(index, *entry);
    if (double start_s = draw_window_start_s(index, next_hop); start_s > now_s)
      due_s = entry->due_s = start_s;
    consider(due_s, get_link_frequency(index, next_hop), next_hop);
  }
  for (auto& ack : node.acks) {
    if (ack.due_s <= now_s && ack.frequency < 0) ack.due_s = draw_window_start_s(index, ack.target);
    consider(ack.due_s, get_ack_frequency(index, ack), -1);
  }
  if (!is_relay(index)) return best;
  // The spread is a function of last_cell_frame_s, so that each call computes the same time.
  double beacon_s =
      node.last_cell_frame_s + option::beacon_s * (0.9 + 0.2 * fmod(fabs(node.last_cell_frame_s) * 97, 1));
  consider(beacon_s > now_s ? beacon_s : draw_window_start_s(index, -1), node.cell_frequency, -1, true);
  return best;
}

// A frame that an acknowledgement or beacon causes takes due packets on its frequency, regardless of gaps.
int find_packet_target(int index, int frequency) {
  for (auto& entry : nodes[index].queue) {
    if (entry->due_s > now_s) continue;
    int next_hop = is_relay(index) ? entry->next_hop : select_first_hop(index, *entry);
    if (get_link_frequency(index, next_hop) == frequency && draw_window_start_s(index, next_hop) <= now_s)
      return next_hop;
  }
  return -1;
}

// Returns whether a scan step occupies the handheld's modem.
bool continue_scan(int index) {
  Node& node = nodes[index];
  if (now_s < node.scan_end_s) return set_timer(index, node.scan_end_s), true;
  if (node.scan_start_s < NEVER) finish_scan_step(index);
  double due_s = get_scan_due_s(node);
  if (due_s > now_s) return set_timer(index, due_s), false;
  start_scan_step(index);
  if (!option::solicit) return set_timer(index, node.scan_end_s), true;
  auto frame = create_frame(index, node.scan_frequency);
  frame->size = SOLICITATION_BYTES, frame->is_solicitation = true, frame->solicited_db = node.solicited_db;
  return send_frame(frame), true;
}

void handle_timer(int index) {
  Node& node = nodes[index];
  if (node.is_modem_busy) return;
  std::erase_if(node.queue, [&](auto& entry) {
    bool is_unreachable = is_relay(index) && !is_relay(entry->next_hop) && entry->attempt_count >= 8;
    return entry->is_done || is_unreachable || now_s - entry->queued_s > (is_relay(index) ? 150 : EXPIRY_S);
  });
  std::erase_if(node.acks, [](auto& ack) { return ack.expiry_s < now_s; });
  auto get_rank = [](auto& entry) {
    return 2 * !messages[entry->packet.message].is_emergency + entry->packet.is_request();
  };
  if (!std::ranges::is_sorted(node.queue, {}, get_rank)) std::ranges::stable_sort(node.queue, {}, get_rank);
  if (now_s < node.linger_end_s)
    return tune_modem(index, get_listen_frequency(index)), set_timer(index, node.linger_end_s);
  if (continue_reservation(index)) return;
  if (is_relay(index) ? serve_visitor(index) || grant_request(index) : continue_scan(index)) return;

  auto [due_s, frequency, target, is_beacon] = select_candidate(index);
  if (std::exchange(node.has_announced, false))
    due_s = now_s, target = node.parent, frequency = nodes[target].home_frequency;
  else if (option::announce && due_s <= now_s && target == node.parent && get_linger_s(index))
    return announce_absence(index);
  if (due_s > now_s) {
    tune_modem(index, get_listen_frequency(index));
    return set_timer(index, min(due_s, get_next_retune_s(index)));
  }
  if (target < 0) target = find_packet_target(index, frequency);
  if (!is_relay(index) && target >= 0 && is_relay(target)) attach_handheld(node, target);
  if (int payload_bytes = measure_reservation(index, target))
    return send_request(index, target, payload_bytes);
  auto frame = create_frame(index, frequency);
  bool is_upward = !is_relay(index) || target == node.parent;
  if (target >= 0) fill_frame(*frame, target, is_upward ? option::payload_max : option::down_payload_max);
  send_frame(frame, is_beacon && frame->items.empty());
}
