// Messages, packets, frames, node state and the event queue.
#pragma once
#include <algorithm>
#include <array>
#include <cmath>
#include <cstdio>
#include <deque>
#include <functional>
#include <numeric>
#include <random>
#include <ranges>
#include <unordered_map>
#include <utility>
#include <vector>

#include "options.h"
using std::max, std::min, std::vector;

constexpr int RADIO_COUNT = 640, DIRECT_FREQUENCY = 0;
constexpr double BACKBONE_ROUND_TRIP_S = 0.35, TRANSMIT_JITTER_S = 0.02, DUTY_BURST_S = 30,
                 PACKET_LIFETIME_S = 300;
enum Kind { MESSAGE, PROOF, LOOKUP, KEY, UPDATE, CONTROL };  // An answer's kind follows that of its request.
enum FrameType { CELL, POLL, RESPONSE, ACCESS, GRANTED, DIRECT };
enum Activity {
  DOWN_PAYLOAD,
  UP_PAYLOAD,
  LINK_HEADERS,
  TURNAROUND,
  POLL_TIMEOUT,
  CELL_PAYLOAD,
  CELL_HEADERS,
  GRANT_SLOTS,
  ACCESS_USED,
  ACCESS_UNUSED,
  VISIT,
  ACTIVITY_COUNT
};

struct Message {
  double sent_s;
  int sender, recipient, text_bytes;
  bool is_emergency, is_outsider, has_key, is_proof_at_backbone, is_direct;
  int fragment_mask, cell;  // The cell of the handheld at the send time, for statistics.
  double delivered_s = NEVER, proven_s = NEVER;
};
struct Packet {
  int message;
  Kind kind;
  bool is_upward;
  int handheld, relay, size, fragment = 0, attempt = 0, attach_count = 0;
  bool is_inquiry = false;
  vector<int> shares;  // The messages that a coordinators' BLS aggregate proves. Empty for other packets.
  long get_id() const { return ((message * 2L + fragment) * 8 + kind) * 64 + attempt % 64; }
  bool is_request() const { return kind == MESSAGE || kind == LOOKUP; }
};
struct Entry {
  Packet packet;
  double queued_s, sent_s = 0, inquiry_due_s = NEVER;
  long frame_id = 0;  // Nonzero while the entry awaits feedback for that frame.
  int attempt_count = 0, inquiry_count = 0, direct_count = 0;
  bool is_accepted = false, is_done = false;
  vector<int> unconfirmed;  // On the last hop, the handhelds that must use a grant to confirm the packet.
};
struct Grant {
  int handheld, size;
  bool is_for_answer;
  double start_s;
};
struct Notice {
  int handheld, sequence;  // The cell frame with this sequence number had an answer for the handheld.
  int message;  // Not transmitted. An inquiry names the sequence number, from which the relay finds it.
};
// The random access slots that follow a cell frame's grants. Times are in the relay's clock.
struct Window {
  double start_s, slot_s, next_frame_s, congestion;
  int slot_count, slot_bytes;
};
struct Frame {
  long id;
  FrameType type;
  int sender, target, frequency, size, sequence, grant_bytes, backlog_bytes;
  double built_s, start_s, end_s, price;
  bool is_retry, is_emergency, may_continue;
  vector<Packet> packets;
  vector<long> acks;
  vector<Notice> notices;
  vector<Grant> grants;
  Window window;
};
struct Tuning {
  double at_s;
  int frequency;
};
struct Radio {
  vector<int> links;
  vector<Tuning> tunings;  // In order of time. The last one may lie in the future.
  double transmit_end_s, credit_s, credit_at_s, airtime_s;
} radios[RADIO_COUNT];

// Estimates another node's clock from the least delayed of its recent timestamps.
struct Clock {
  std::array<float, 64> delays_s;
  int sample_count;
};
struct Child {
  int index, poll_count, failure_count, backlog_bytes;
  double due_s, mean_response_bytes;
  long last_response_id;
  int size_limit = 500;  // Of polls and grants. Each timeout multiplies it by shrink_factor.
};
struct Demand {
  int handheld, size, attempt_count;
  bool is_emergency;
  double retry_s, queued_s;
};
struct Relay {
  // The plan.
  int parent = -1, root, depth, frequency;
  double period_s, visit_max_s, path_cost, overhead_share;
  vector<Child> children;
  vector<int> neighbor_frequencies;  // The beacon lists them.
  // Protocol state.
  double visit_due_s = NEVER, last_cell_frame_s, last_forced_s, last_beacon_s, congestion, congestion_at_s;
  double work_share, work_at_s, airtime_share, parent_price;
  bool is_visiting, is_poll_in_modem;
  int polled_child = -1, timer_generation, sequence;
  const Frame* last_poll;
  Clock clock;
  vector<Entry> up_queue, down_queue;
  vector<Demand> demands;
  vector<long> received_polls;
  vector<std::pair<long, int>> acks;  // Each with its remaining copies, as are the notices.
  vector<std::pair<Notice, int>> notices;
  std::unordered_map<int, double> handheld_levels_db;
  std::unordered_map<long, double> seen_s;
  std::unordered_map<int, std::pair<Packet, double>> retained;
  // Statistics.
  double visit_start_s, exchange_start_s, activity_s[ACTIVITY_COUNT];
  int queue_bytes_max;
} relays[RELAY_COUNT];

struct Neighbor {
  double level_db, heard_s = -NEVER, price, miss_share, miss_at_s;
};
struct Handheld {
  int cell, registered_cell, attach_count, sequence, failure_count, skip_count = -1, scan_index,
                                                                    timer_generation;
  uint32_t missed_mask;  // Bit i is set if the cell frame `sequence - i` was missed.
  long frame_id;         // Nonzero while the handheld awaits feedback for that frame.
  bool is_searching, is_synchronized, has_request, is_contending;
  double sent_s, grant_wait_s, free_from_s, counted_window_s;
  double cell_heard_s, busy_until_s, search_start_s, dwell_end_s;
  vector<int> search_frequencies, direct_peers;
  Neighbor neighbors[RELAY_COUNT];
  Clock clock;
  Window window;
  vector<Entry> queue;
} handhelds[RADIO_COUNT];

struct Event {
  double at_s;
  long order;
  std::function<void()> callback;
  bool operator<(const Event& other) const {
    return std::pair{at_s, order} > std::pair{other.at_s, other.order};
  }
};

double warmup_s, duration_s;
Role roles[NODE_COUNT_MAX];
vector<Event> events;
std::deque<Frame> frames;
vector<Message> messages(1);  // Updates and control packets refer to index 0.
std::map<std::string, double> counters;

void call_at(double at_s, std::function<void()> callback) {
  static long order;
  events.push_back({max(at_s, now_s), order++, std::move(callback)});
  std::push_heap(events.begin(), events.end());
}
double draw_uniform() { return (random_engine() >> 11) * 0x1p-53; }
double draw_normal() { return std::normal_distribution<double>()(random_engine); }
bool is_measuring() { return now_s >= warmup_s && now_s < warmup_s + duration_s; }
bool contains(const auto& values, auto value) { return std::ranges::find(values, value) != std::end(values); }
void count_event(const char* name, double amount = 1) {
  if (option::details && is_measuring()) counters[name] += amount;
}
bool is_emergency(const Packet& packet) {
  return messages[packet.message].is_emergency ||
         std::ranges::any_of(packet.shares, [](int message) { return messages[message].is_emergency; });
}

// LoRa is SF10 at 125 kHz with coding rate 4/5.
double compute_airtime_s(int size) {
  return option::meshcore ? 0.008192 * (28.25 + 5 * ceil((8 * size + 4) / 40.)) : 0.16 + 0.008 * size;
}
// Returns the largest frame size whose airtime is at most `duration_s`, which is negative if there is none.
int compute_frame_bytes(double duration_s) {
  double size =
      option::meshcore ? floor((duration_s / 0.008192 - 28.25) / 5) * 5 - 1 : (duration_s - 0.16) / 0.008;
  return min(floor(size), option::meshcore ? 255. : 500.);
}
double get_latency_min_s() { return (option::meshcore ? 0.015 : 0.2) + option::processing_s; }
double get_jitter_s() { return option::meshcore ? 0.01 : 0.1; }
double get_latency_max_s() { return get_latency_min_s() + get_jitter_s(); }

// Adds the delay of `frame` beyond its timestamp, airtime and minimum latency. The host has just received it.
void add_clock_sample(Clock& clock, const Frame& frame) {
  clock.delays_s[clock.sample_count++ % int(option::clock_samples)] =
      now_s - frame.built_s - compute_airtime_s(frame.size) - get_latency_min_s();
}
// Returns how late the estimated clock is, after subtracting the expected minimum of the samples.
double get_clock_error_s(const Clock& clock) {
  int count = min<int>(clock.sample_count, option::clock_samples);
  if (!count) return 0;
  return *std::min_element(clock.delays_s.begin(), clock.delays_s.begin() + count) -
         get_jitter_s() / (count + 1) - TRANSMIT_JITTER_S * (option::meshcore ? 0.2 : 0.4);
}
