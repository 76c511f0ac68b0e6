// Nodes, frames, messages and the event queue.
#pragma once
#include <algorithm>
#include <cmath>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>
#include <unordered_map>
#include <utility>
#include <vector>

#include "options.h"
using std::max, std::min, std::shared_ptr, std::vector;

constexpr int NODE_COUNT_MAX = 800,
              RELAY_COUNT = 40;  // Relays and gateways have the lowest indices, then handhelds.
constexpr double NEVER = 1e9, SCENARIO_LOAD = 16000, BACKBONE_ROUND_TRIP_S = 0.35, RNODE_SLOT_S = 0.098;
enum Role { GATEWAY, RELAY, HANDHELD, COORDINATOR, OUTSIDER };
enum Modem { TESTBED, PLAIN, MESHCORE, RNODE };
enum Kind { MESSAGE, PROOF, LOOKUP, KEY, UPDATE };  // An answer's kind follows that of its request.

struct Message {
  double sent_s;
  int sender, recipient, text_bytes;
  bool is_emergency, is_outsider, has_key;
  int fragment_mask;
  double proven_s = NEVER;
};
struct Packet {
  int message;
  Kind kind;
  bool is_upward;
  int handheld, relay, size, fragment = 0;
  bool is_direct = false;
  long aggregate_id = 0;  // Proofs that a gateway has merged have the same id, and stay together.
  int share_count = 1;
  long get_id() const { return (message * 2L + fragment) * 16 + kind * 2 + is_upward; }
  bool is_request() const { return kind == MESSAGE || kind == LOOKUP; }
};
struct Entry {
  Packet packet;
  double queued_s, due_s = 0, hold_end_s = 0, sent_s = -1;
  int next_hop = -1, attempt_count = 0, inquiry_count = 0;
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
  int sender, size;
  double queued_s, start_s, end_s, congestion, interference;
  bool is_retry, is_at_root;
  vector<Item> items;
  vector<long> acks, notices;
};
struct Neighbor {
  double level_db, heard_s, failure_count, interference, frame_count, received_count;
};
struct Node {
  Role role;
  vector<int> links, inbound_messages;
  vector<shared_ptr<Entry>> queue;
  Neighbor neighbors[RELAY_COUNT];
  int parent = -1, root, depth, last_relay;
  double cost, interference, retry_share, congestion, congestion_at_s;
  double ack_due_s = NEVER, timer_s = NEVER, gap_end_s, silence_end_s, last_frame_s, last_beacon_s;
  bool is_modem_busy;
  double ready_estimate_s;  // Replaces READY where the modem sends none.
  std::deque<shared_ptr<Frame>> modem_queue, sent_frames;
  vector<std::pair<long, int>> acks, notices;  // Each with its remaining copies.
  std::unordered_map<long, double> seen_s;
  std::unordered_map<long, vector<Item>> acknowledged_items;
  std::map<int, std::pair<Packet, double>> retained;
} nodes[NODE_COUNT_MAX];

double now_s;
float margins_db[NODE_COUNT_MAX][NODE_COUNT_MAX], normal_table[8192], sine_table[1025];
std::mt19937_64 random_engine;
std::multimap<double, std::function<void()>> events;
std::deque<shared_ptr<Frame>> recent_frames;
std::unordered_map<long, double> backbone_seen_s;
double airtime_s;
vector<Message> messages(1);  // Updates refer to index 0.

void call_at(double at_s, std::function<void()> callback) { events.emplace(at_s, std::move(callback)); }
double draw_uniform() { return (random_engine() >> 11) * 0x1p-53; }
bool is_relay(int node) { return node < RELAY_COUNT; }
bool contains(const vector<long>& values, long value) {
  return std::ranges::find(values, value) != values.end();
}

bool is_modem(Modem modem) { return int(option::modem) == modem; }
bool has_ready() { return is_modem(TESTBED) || is_modem(MESHCORE); }
bool is_lora() { return is_modem(MESHCORE) || is_modem(RNODE); }

// LoRa is SF10 at 125 kHz with coding rate 4/5. An RNode adds two preamble symbols and a header byte.
double compute_airtime_s(int size) {
  if (!is_lora()) return 0.16 + 0.008 * size;
  bool is_rnode = is_modem(RNODE);
  return 0.008192 * (28.25 + 2 * is_rnode + 5 * ceil((8 * (size + is_rnode) + 4) / 40.));
}
