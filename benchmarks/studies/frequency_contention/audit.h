// Logs of transmissions, retunes and receptions, and checks that use only those logs.
#pragma once
#include <cstdio>

#include "state.h"

struct Retune {
  double start_s;
  int frequency;
};
vector<Retune> tuning_logs[NODE_COUNT_MAX];
vector<shared_ptr<Frame>> transmission_logs[NODE_COUNT_MAX], reception_logs[NODE_COUNT_MAX];

bool is_logging() { return option::audit || option::details; }

// Returns whether `index` was on `frequency`, and not retuning, from start_s to end_s.
bool was_tuned(int index, int frequency, double start_s, double end_s) {
  auto next = std::ranges::lower_bound(tuning_logs[index], end_s - 1e-9, {}, &Retune::start_s);
  return next[-1].frequency == frequency && next[-1].start_s + option::retune_s <= start_s + 1e-9;
}

// Prints the counts of receptions and of violations of the radio rules.
void audit_radios() {
  long reception_count = 0, violation_count = 0;
  for (int index = 0; index < radio_count; index++) {
    auto& sent = transmission_logs[index];
    for (size_t position = 0; position < sent.size(); position++) {
      Frame& frame = *sent[position];
      violation_count += !was_tuned(index, frame.frequency, frame.start_s, frame.end_s) ||
                         frame.size > (is_lora() ? 254 : 500) || frame.frequency >= option::frequencies ||
                         (position && sent[position - 1]->end_s > frame.start_s + 1e-9);
    }
    for (auto& frame : reception_logs[index]) {
      auto own = std::ranges::upper_bound(sent, frame->start_s, {}, [](auto& other) { return other->end_s; });
      reception_count++;
      violation_count += (own != sent.end() && (*own)->start_s < frame->end_s) ||
                         !was_tuned(index, frame->frequency, frame->start_s, frame->end_s);
    }
  }
  printf(" receptions=%ld radio_violations=%ld", reception_count, violation_count);
}

// Every message is proven after its delivery, or has expired, or its sender still retries it. A handheld
// retries from its queue, and a backbone sender from its timer.
void audit_messages(double expiry_s) {
  long proven_count = 0, pending_count = 0, expired_count = 0, violation_count = 0;
  for (size_t index = 1; index < messages.size(); index++) {
    const Message& message = messages[index];
    bool is_queued = std::ranges::any_of(nodes[message.sender].queue, [&](auto& entry) {
      return entry->packet.message == int(index) && !entry->is_done;
    });
    if (message.proven_s < NEVER)
      (message.sent_s < message.delivered_s && message.delivered_s <= message.proven_s ? proven_count
                                                                                       : violation_count)++;
    else if (now_s > message.sent_s + expiry_s)
      expired_count++;
    else
      (is_queued || nodes[message.sender].role != HANDHELD ? pending_count : violation_count)++;
  }
  printf(" messages=%zu proven=%ld pending=%ld expired=%ld message_violations=%ld", messages.size() - 1,
         proven_count, pending_count, expired_count, violation_count);
}

// Prints how the gateway with the most messages spends the time from start_s to end_s, in 10 ms samples.
// A later category overrides an earlier one. Links are those at the end of the run.
void print_gateway_time(double start_s, double end_s) {
  enum { IDLE, FOREIGN, LOST, FROM_HANDHELDS, FROM_RELAYS, RETUNE, CONTROL, TO_HANDHELDS, TO_RELAYS };
  const char* names[] = {"idle",   "foreign", "lost",         "from_handhelds", "from_relays",
                         "retune", "control", "to_handhelds", "to_relays"};
  vector<double> packet_counts(RELAY_COUNT);
  for (int index = 0; index < RELAY_COUNT; index++)
    if (nodes[index].role == GATEWAY)
      for (auto& frame : transmission_logs[index]) packet_counts[index] += frame->items.size();
  int gateway = std::ranges::max_element(packet_counts) - packet_counts.begin();
  vector<int> samples((end_s - start_s) * 100);
  auto mark_samples = [&](double from_s, double to_s, int category) {
    for (long at = max(0., (from_s - start_s) * 100);
         at < min<double>(samples.size(), (to_s - start_s) * 100); at++)
      samples[at] = max(samples[at], category);
  };
  for (int index = 0; index < radio_count; index++)
    for (auto& frame : transmission_logs[index]) {
      int next_hop = frame->get_target(), category = IDLE;
      if (index == gateway)
        category = frame->items.empty() ? CONTROL : is_relay(next_hop) ? TO_RELAYS : TO_HANDHELDS;
      else if (next_hop == gateway)
        category = !frame->is_decoded_by_next_hop ? LOST : is_relay(index) ? FROM_RELAYS : FROM_HANDHELDS;
      else if (margins_db[index][gateway] >= 0 && frame->frequency == nodes[gateway].home_frequency)
        category = FOREIGN;
      mark_samples(frame->start_s, frame->end_s, category);
    }
  for (auto& retune : tuning_logs[gateway])
    mark_samples(retune.start_s, retune.start_s + option::retune_s, RETUNE);
  for (int category = IDLE; category <= TO_RELAYS; category++)
    printf(" gateway_%s=%.4f", names[category],
           std::ranges::count(samples, category) / double(samples.size()));
  printf(" gateway_share=%.4f",
         packet_counts[gateway] / std::accumulate(packet_counts.begin(), packet_counts.end(), 0.));
}

// Prints the share of frames that their next hop decoded, for each kind of link.
void print_reception_shares() {
  const char* names[] = {"handheld_up", "relay_up", "response", "relay_down",
                         "last_hop",    "direct",   "request",  "reserved"};
  double sent_counts[8] = {}, decoded_counts[8] = {}, relay_airtime_s = 0;
  for (int index = 0; index < radio_count; index++)
    for (auto& frame : transmission_logs[index]) {
      relay_airtime_s += is_relay(index) * (frame->end_s - frame->start_s);
      if (frame->items.empty() && frame->requested < 0) continue;
      int next_hop = frame->get_target();
      int kind = frame->requested >= 0             ? 6
                 : frame->is_reserved              ? 7
                 : !is_relay(index)                ? (is_relay(next_hop) ? 0 : 5)
                 : !is_relay(next_hop)             ? 4
                 : next_hop == nodes[index].parent ? 1
                 : frame->visitor >= 0             ? 2
                                                   : 3;
      sent_counts[kind]++, decoded_counts[kind] += frame->is_decoded_by_next_hop;
    }
  for (int kind = 0; kind < 8; kind++)
    printf(" %s_frames=%.3f %s_decoded=%.3f", names[kind], sent_counts[kind] / messages.size(), names[kind],
           decoded_counts[kind] / max(1., sent_counts[kind]));
  printf(" relay_duty=%.4f", relay_airtime_s / RELAY_COUNT / now_s);
}
