// Fading, reception, and each modem's channel access.
#pragma once
#include "link.h"

double get_level_db(const Frame& frame, int receiver) {
  return get_shadowed_db(frame.sender, receiver) - frame.attenuation_db +
         2 * get_normal(frame.id * NODE_COUNT_MAX + receiver);
}

bool is_received(const Frame& frame, int receiver, const vector<Frame*>& overlapping) {
  static vector<std::pair<Frame*, double>> powers;
  powers.clear();
  for (Frame* other : overlapping) {
    if (other->sender == receiver) return false;
    if (margins_db[other->sender][receiver] >= 0)
      powers.push_back({other, exp(get_level_db(*other, receiver) * M_LN10 / 10)});
  }
  for (auto& [starting, _] : powers) {
    double at_s = max(starting->start_s, frame.start_s), sum = 0;
    for (auto& [other, power] : powers) sum += power * (other->start_s <= at_s && other->end_s > at_s);
    if (get_level_db(frame, receiver) - 10 * log10(sum) < 6) return false;
  }
  return draw_uniform() > compute_loss(get_shadowed_db(frame.sender, receiver) - frame.attenuation_db);
}

void start_access(int index, bool is_burst);

// A gateway passes a frame for another gateway over the backbone, in case that one has missed it.
void pass_frame(shared_ptr<Frame> frame, int decoder) {
  int gateway = frame->items[0].next_hop;
  if (nodes[gateway].role != GATEWAY) return;
  frame->is_passed |= gateway == decoder;
  call_at(now_s + PASS_DELAY_S, [=] {
    if (!std::exchange(frame->is_passed, true))
      receive_frame(gateway, *frame, margins_db[frame->sender][gateway] - frame->attenuation_db, true);
  });
}

void finish_frame(shared_ptr<Frame> frame) {
  vector<Frame*> overlapping;
  for (auto& other : recent_frames)
    if (other != frame && other->start_s < frame->end_s && other->end_s > frame->start_s)
      overlapping.push_back(other.get());
  for (int index : nodes[frame->sender].links) {
    Node& node = nodes[index];
    bool is_active = is_relay(index) || node.queue.size();
    for (auto& item : frame->items) is_active |= item.next_hop == index || item.packet.handheld == index;
    // An attenuated frame still interferes on each link, but is sensed and decoded only above 0 dB.
    if (margins_db[frame->sender][index] < frame->attenuation_db) continue;
    if (!is_active && !is_relay(frame->sender)) continue;
    bool is_decoded = is_received(*frame, index, overlapping);
    // Sequence numbers, which count frames at full power, reveal missed frames. A handheld's counts decay.
    if (is_relay(frame->sender) && !frame->attenuation_db) {
      Neighbor& neighbor = node.neighbors[frame->sender];
      double weight = is_relay(index) ? 1 : 1 - 1 / option::link_memory;
      neighbor.frame_count = weight * neighbor.frame_count + 1,
      neighbor.received_count = weight * neighbor.received_count + is_decoded;
      if (is_relay(index) && margins_db[frame->sender][index] > 6)
        node.interference += (!is_decoded - node.interference) / 50;
    }
    if (!is_decoded) continue;
    if (option::pass_frames && node.role == GATEWAY && frame->items.size()) pass_frame(frame, index);
    auto deliver = [=, level_db = get_level_db(*frame, index)] { receive_frame(index, *frame, level_db); };
    is_active
        ? call_at(now_s + (is_lora() ? 0.015 + 0.01 * draw_uniform() : 0.2 + 0.1 * draw_uniform()), deliver)
        : deliver();
  }
  auto& queue = nodes[frame->sender].modem_queue;
  queue.pop_front();
  if (queue.size()) start_access(frame->sender, is_modem(RNODE) && queue.front()->queued_s < frame->start_s);
  if (has_ready()) handle_modem_ready(*frame);
  while (recent_frames.front()->end_s < now_s - 5) recent_frames.pop_front();
}

void start_transmission(int index) {
  auto frame = nodes[index].modem_queue.front();
  frame->start_s = now_s, frame->end_s = now_s + compute_airtime_s(frame->size);
  airtime_s += frame->end_s - now_s;
  recent_frames.push_back(frame);
  if (is_modem(RNODE)) nodes[index].sent_frames.push_back(frame);
  call_at(frame->end_s, [=] { finish_frame(frame); });
}

// Returns when the last transmission ends that `index` senses, or 0 if the channel is clear.
double sense_carrier(int index) {
  double clear_s = 0;
  for (auto& other : recent_frames)
    if (other->end_s > now_s && other->start_s + 0.03 <= now_s &&
        margins_db[other->sender][index] >= other->attenuation_db)
      clear_s = max(clear_s, other->end_s);
  return clear_s;
}

// p-persistent CSMA. At `deadline_s` the modem transmits even on a busy channel.
void attempt_persistent_access(int index, double deadline_s) {
  double clear_s = now_s < deadline_s ? sense_carrier(index) : 0;
  if (!clear_s && (now_s >= deadline_s || draw_uniform() <= option::persistence))
    return start_transmission(index);
  if (is_modem(MESHCORE))
    deadline_s = clear_s ? min(deadline_s, now_s + 1.5 * compute_airtime_s(255)) : NEVER;
  call_at(clear_s ? min(clear_s, deadline_s) : now_s + 0.04,
          [=] { attempt_persistent_access(index, deadline_s); });
}

// An RNode waits two idle slots, and then `slot_count` more, which do not pass while the channel is busy.
void count_rnode_slots(int index, int idle_count, int slot_count) {
  if (double clear_s = sense_carrier(index))
    return call_at(clear_s, [=] { count_rnode_slots(index, 0, slot_count); });
  if (idle_count >= 2 && !slot_count) return start_transmission(index);
  call_at(now_s + RNODE_SLOT_S,
          [=] { count_rnode_slots(index, idle_count + 1, slot_count - (idle_count >= 2)); });
}

// Returns the fewest random slots of an RNode, which rise with its airtime over the last 15 s.
int get_rnode_slot_offset(Node& node) {
  double share = 0;
  std::erase_if(node.sent_frames, [](auto& frame) { return frame->end_s < now_s - 15; });
  for (auto& frame : node.sent_frames) share += (frame->end_s - max(frame->start_s, now_s - 15)) / 15;
  return 15 * ((share > 0.07) + (share > 0.39) + (share > 0.78));
}

void start_access(int index, bool is_burst) {
  if (is_burst)
    start_transmission(index);
  else if (is_modem(RNODE))
    count_rnode_slots(index, 0, get_rnode_slot_offset(nodes[index]) + int(14 * draw_uniform()));
  else
    attempt_persistent_access(index, NEVER);
}

void submit_frame(shared_ptr<Frame> frame) {
  Node& node = nodes[frame->sender];
  double access_s = is_modem(RNODE) ? RNODE_SLOT_S * (get_rnode_slot_offset(node) + 8.5) : 0;
  frame->queued_s = now_s,
  node.ready_estimate_s = now_s + access_s + compute_airtime_s(frame->size) + option::ready_margin_s;
  node.modem_queue.push_back(frame);
  if (node.modem_queue.size() == 1)
    call_at(now_s + 0.02 * draw_uniform(), [=] { start_access(frame->sender, false); });
}
