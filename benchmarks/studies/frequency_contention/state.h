// Nodes, frames, messages and the event queue.
#pragma once
#include <algorithm>
#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <numeric>
#include <queue>
#include <random>
#include <unordered_map>
#include <utility>
#include <vector>

#include "options.h"
using std::max, std::min, std::shared_ptr, std::vector;

constexpr int FREQUENCY_COUNT_MAX = 16;
constexpr double BACKBONE_ROUND_TRIP_S = 0.35, PASS_DELAY_S = 0.42, RNODE_SLOT_S = 0.098,
                 SENSE_DELAY_S = 0.03;
enum Modem { TESTBED = 0, MESHCORE = 2, RNODE = 3 };
enum Kind { MESSAGE, PROOF, LOOKUP, KEY, UPDATE };  // An answer's kind follows that of its request.
enum Design {
  TREE,      // One frequency for each tree.
  RECEIVER,  // One for each relay. A sender tunes to its next hop. With linger_s > 0, a child awaits the
             // response.
  SPLIT,     // As TREE, but handhelds listen on a second frequency of their relay.
  PHASES,    // One for each relay. A relay alternates between its own and its parent's by mesh time.
};

struct Message {
  double sent_s;
  int sender, recipient, text_bytes;
  bool is_emergency, is_outsider, has_key;
  int fragment_mask;
  double delivered_s = NEVER, proven_s = NEVER;
};
struct Packet {
  int message;
  Kind kind;
  bool is_upward;
  int handheld, relay, size, fragment = 0;
  bool is_direct = false;
  long aggregate_id = 0;  // Proofs that a gateway has merged have the same id, and stay together.
  int share_count = 1;
  int epoch = 0;  // The handheld's count of frequency changes, which orders its attachments.
  long get_id() const { return (message * 2L + fragment) * 16 + kind * 2 + is_upward; }
  bool is_request() const { return kind == MESSAGE || kind == LOOKUP; }
};
struct Entry {
  Packet packet;
  double queued_s, due_s = 0, sent_s = -1;
  int next_hop = -1, attempt_count = 0, inquiry_count = 0, request_count = 0;
  bool is_done = false, is_accepted = false;
  vector<std::pair<long, int>> attempts;  // Each with its frame id and next hop.
};
struct Item {
  Packet packet;
  int next_hop;
  bool is_inquiry;
};
struct Frame {
  long id;
  int sender, size, frequency;
  double queued_s, start_s, end_s, congestion, interference, cost, persistence, slot_s;
  bool is_retry, is_passed, is_solicitation;
  double solicited_db;  // Only a relay that receives the solicitation at this level answers.
  int visited = -1;     // The parent whose response the sender awaits.
  int visitor = -1;     // The child to which this frame is the response.
  double absence_s;     // The sender leaves its home frequency for this long after the frame.
  int link_frequency;   // The frequency that the frame would have without a reservation.
  int requested = -1, granted = -1, reserved_bytes;  // A request's or a grant's target, and the frame size.
  bool is_reserved;  // The frame follows a grant, on the receiver's data frequency.
  bool has_more;     // The visitor should wait for another frame.
  bool is_decoded_by_next_hop;
  vector<Item> items;
  vector<long> acks, notices;
  int get_target() const { return items.size() ? items[0].next_hop : max(visited, requested); }
};
struct PendingAck {
  long frame_id;
  int copy_count, target, frequency;  // frequency is -1 if it follows from the target.
  double due_s, expiry_s;
};
struct Neighbor {
  double level_db, heard_s, failure_count, interference, cost, frame_count, received_count;
  double visit_end_s, response_due_s = NEVER, last_sent_s = -NEVER;  // A parent's state for this child.
};
struct Node {
  Role role;
  int frequency;   // The modem's current frequency.
  double tuned_s;  // The modem is deaf until this time.
  double transmit_end_s;
  int home_frequency;  // A relay receives on this frequency.
  int data_frequency;  // It receives reserved frames on this one.
  int cell_frequency;  // Its handhelds receive on this one.
  vector<int> links, inbound_messages;
  vector<shared_ptr<Entry>> queue;
  int parent = -1, root, depth, last_relay, epoch, last_epoch;
  double cost, interference, retry_share, congestion, congestion_at_s, cell_message_count;
  double timer_s = NEVER, gap_end_s, silence_end_s, last_frame_s, last_cell_frame_s, last_beacon_s;
  double last_hop_sent_s;
  int silence_frequency;
  double up_due_s, linger_end_s, leave_s;
  // As a sender: the awaited grant. As a receiver: the request to grant, and then the awaited frame.
  int requested = -1, granted_bytes, requester = -1, requested_bytes;
  double grant_end_s, request_end_s, reserved_end_s;
  bool is_modem_busy, is_attached = true, has_announced, is_parent_absent, is_scan_urgent;
  double ready_estimate_s;  // Replaces READY where the modem sends none.
  double attached_s, scan_start_s = NEVER, scan_end_s, last_scan_s, last_scan_db, solicited_db, urgent_scan_s;
  int scan_frequency;
  vector<int> scan_frequencies;
  std::deque<shared_ptr<Frame>> modem_queue, sent_frames;
  vector<PendingAck> acks;
  vector<std::pair<long, int>> notices;  // Each with its remaining copies.
  std::unordered_map<long, double> seen_s;
  std::map<int, std::pair<Packet, double>> retained;
  Neighbor neighbors[RELAY_COUNT];
} nodes[NODE_COUNT_MAX];

struct Event {
  double at_s;
  long sequence_number;
  int callback_index;
  bool operator<(const Event& other) const {
    return at_s != other.at_s ? at_s > other.at_s : sequence_number > other.sequence_number;
  }
};

double airtime_s;
int radio_count;
long scan_step_count, switch_count;
// [a][b]: when handheld a last decoded handheld b at direct_db or more, and on which frequency.
float handheld_heard_s[NODE_COUNT_MAX][NODE_COUNT_MAX];
char handheld_frequencies[NODE_COUNT_MAX][NODE_COUNT_MAX];
std::priority_queue<Event> near_events, far_events;  // Two heaps keep the busy one small.
std::deque<std::function<void()>> callbacks;
vector<int> free_callback_indices;
std::deque<shared_ptr<Frame>> recent_frames;
vector<Frame*> active_frames;
std::unordered_map<long, double> backbone_seen_s;
vector<Message> messages(1);  // Updates refer to index 0.

void call_at(double at_s, std::function<void()> callback) {
  static long sequence_number;
  if (free_callback_indices.empty())
    free_callback_indices.push_back(callbacks.size()), callbacks.emplace_back();
  callbacks[free_callback_indices.back()] = std::move(callback);
  (at_s < now_s + 2 ? near_events : far_events).push({at_s, sequence_number++, free_callback_indices.back()});
  free_callback_indices.pop_back();
}

void run_next_event() {
  auto& events = near_events.empty() || near_events.top() < far_events.top() ? far_events : near_events;
  Event event = events.top();
  events.pop();
  now_s = event.at_s;
  callbacks[event.callback_index]();
  free_callback_indices.push_back(event.callback_index);
}

double draw_uniform() { return (random_engine() >> 11) * 0x1p-53; }
double draw_normal() { return normal_table[random_engine() % std::size(normal_table)]; }
double draw_jitter() { return 0.7 + 0.6 * draw_uniform(); }
bool contains(const vector<long>& values, long value) {
  return std::ranges::find(values, value) != values.end();
}

bool is_design(Design design) { return int(option::design) == design; }
bool is_multifrequency() { return option::frequencies > 1; }
bool is_modem(Modem modem) { return int(option::modem) == modem; }
bool has_ready() { return !is_modem(RNODE); }
bool is_lora() { return !is_modem(TESTBED); }

// LoRa is SF10 at 125 kHz with coding rate 4/5. An RNode adds two preamble symbols and a header byte.
double compute_airtime_s(int size) {
  if (!is_lora()) return 0.16 + 0.008 * size;
  bool is_rnode = is_modem(RNODE);
  return 0.008192 * (28.25 + 2 * is_rnode + 5 * ceil((8 * (size + is_rnode) + 4) / 40.));
}
