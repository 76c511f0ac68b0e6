// A long frame needs a request and a grant, and then goes on the receiver's data frequency.
#pragma once
#include "frames.h"

constexpr double RESERVATION_MARGIN_S = 0.8;  // For the sender's latency and channel access.

// Returns the payload to reserve for the due packets to `target`, or 0 if they need no reservation.
int measure_reservation(int index, int target) {
  double threshold = is_relay(index) ? option::relay_reserve_bytes : option::handheld_reserve_bytes;
  if (target < 0 || !is_relay(target) || !threshold) return 0;
  Frame frame{0, index};
  int payload_bytes = 0, payload_max = min(option::reserved_payload_max, is_lora() ? 200. : 440.);
  for (auto& entry : nodes[index].queue) {
    if (entry->due_s > now_s ||
        (is_relay(index) ? entry->next_hop : select_first_hop(index, *entry)) != target)
      continue;
    int size = measure_item_bytes(frame, *entry);
    if (payload_bytes && payload_bytes + size > payload_max) continue;
    payload_bytes += size, frame.items.push_back({entry->packet});
  }
  return payload_bytes >= threshold ? payload_bytes : 0;
}

void send_request(int index, int target, int payload_bytes) {
  Node& node = nodes[index];
  auto frame = create_frame(index, get_link_frequency(index, target), -1, false);
  frame->requested = target, frame->reserved_bytes = payload_bytes, frame->size++;
  frame->is_retry = std::ranges::any_of(
      node.queue, [](auto& entry) { return entry->due_s <= now_s && entry->request_count; });
  if (is_relay(index))
    frame->persistence = option::up_persistence, frame->slot_s = option::up_slot_s;
  else
    node.neighbors[target].failure_count++;
  send_frame(frame);
}

// The grant also announces the absence to the cell. Returns whether it was sent.
bool grant_request(int index) {
  Node& node = nodes[index];
  int requester = std::exchange(node.requester, -1);
  if (requester < 0 || now_s > node.request_end_s) return false;
  auto frame = create_frame(index, node.home_frequency);
  frame->granted = requester, frame->reserved_bytes = node.requested_bytes, frame->size += 2,
  frame->persistence = 1;
  frame->absence_s = RESERVATION_MARGIN_S + option::retune_s + compute_airtime_s(node.requested_bytes + 20);
  return send_frame(frame), true;
}

// Returns whether the node awaits a grant or a reserved frame, or has just sent one.
bool continue_reservation(int index) {
  Node& node = nodes[index];
  if (now_s < node.reserved_end_s)
    return tune_modem(index, node.data_frequency), set_timer(index, node.reserved_end_s), true;
  if (node.requested < 0) return false;
  if (!node.granted_bytes && now_s < node.grant_end_s) return set_timer(index, node.grant_end_s), true;
  int target = std::exchange(node.requested, -1), payload_bytes = std::exchange(node.granted_bytes, 0);
  if (payload_bytes) {
    auto frame = create_frame(index, get_link_frequency(index, target));
    frame->frequency = nodes[target].data_frequency, frame->is_reserved = true;
    frame->persistence = 1, node.neighbors[target].failure_count = 0;
    fill_frame(*frame, target, payload_bytes);
    return send_frame(frame), true;
  }
  double due_s = 0;
  for (auto& entry : node.queue) {
    if (entry->due_s > now_s || (is_relay(index) && entry->next_hop != target)) continue;
    entry->request_count++;
    if (!due_s)
      due_s = now_s + (is_relay(index)
                           ? option::request_window_s * 2 * draw_uniform() * get_age_factor(node, *entry)
                           : draw_backoff_s(node, *entry));
    entry->due_s = due_s;
  }
  if (is_relay(index) && target == node.parent) node.up_due_s = node.leave_s = max(node.leave_s, due_s);
  return false;
}
