// Fading, tuning, transmission and reception. Only this file and the planner's survey read margins_db.
#pragma once
#include "state.h"

std::deque<const Frame*> recent_frames;
vector<std::pair<int, const Frame*>> receptions;  // Recorded with verify=1.

void receive_at_relay(int index, const Frame& frame, double level_db);
void receive_at_handheld(int index, const Frame& frame, double level_db);

double get_level_db(const Frame& frame, int receiver) {
  return get_shadowed_db(frame.sender, receiver) + 2 * get_normal(frame.id * NODE_COUNT_MAX + receiver);
}

// Retunes at `at_s`, or after the current transmission, and cancels later retunings. Returns when the modem
// is usable.
double tune_radio(int index, int frequency, double at_s) {
  auto& tunings = radios[index].tunings;
  at_s = max({at_s, now_s, radios[index].transmit_end_s});
  while (tunings.back().at_s > at_s) tunings.pop_back();
  if (tunings.back().frequency != frequency) tunings.push_back({at_s, frequency});
  return max(at_s, tunings.back().at_s + option::retune_s);
}

bool is_tuned(int index, int frequency, double start_s, double end_s) {
  auto tuning = radios[index].tunings.rbegin();
  while (tuning->at_s >= end_s) ++tuning;
  return tuning->frequency == frequency && tuning->at_s + option::retune_s <= start_s + 1e-9;
}

bool is_received(const Frame& frame, int receiver, const vector<const Frame*>& overlapping) {
  static vector<std::pair<const Frame*, double>> powers;
  powers.clear();
  for (const Frame* other : overlapping) {
    if (other->sender == receiver) return false;
    if (margins_db[receiver][other->sender] < 0) continue;
    double level_db =
        get_level_db(*other, receiver) - option::rejection_db * (other->frequency != frame.frequency);
    powers.push_back({other, exp(level_db * M_LN10 / 10)});
  }
  double limit = powers.empty() ? 0 : exp((get_level_db(frame, receiver) - 6) * M_LN10 / 10);
  for (auto& [starting, _] : powers) {
    double at_s = max(starting->start_s, frame.start_s), sum = 0;
    for (auto& [other, power] : powers) sum += power * (other->start_s <= at_s && other->end_s > at_s);
    if (sum > limit) return false;
  }
  double block_count = max(1., frame.size / option::loss_block);
  return draw_uniform() < pow(1 - compute_loss(get_shadowed_db(frame.sender, receiver)), block_count);
}

void finish_frame(const Frame& frame) {
  static vector<const Frame*> overlapping;
  overlapping.clear();
  for (const Frame* other : recent_frames)
    if (other != &frame && other->start_s < frame.end_s && other->end_s > frame.start_s)
      overlapping.push_back(other);
  bool is_target_reached = false;
  for (int index : radios[frame.sender].links) {
    bool is_relevant = index == frame.target || (is_relay(frame.sender) && frame.type != RESPONSE) ||
                       (frame.type == DIRECT && !is_relay(index));
    if (!is_relevant || !is_tuned(index, frame.frequency, frame.start_s, frame.end_s)) continue;
    bool is_decoded = is_received(frame, index, overlapping);
    if (option::details && frame.type == CELL && !is_relay(index) && handhelds[index].cell == frame.sender)
      count_event("cell_sent"), count_event("cell_received", is_decoded);
    if (!is_decoded) continue;
    is_target_reached |= index == frame.target;
    if (option::verify) receptions.push_back({index, &frame});
    float level_db = std::clamp(get_level_db(frame, index), 0., 31.);
    call_at(now_s + get_latency_min_s() + get_jitter_s() * draw_uniform(), [index, level_db, &frame] {
      is_relay(index) ? receive_at_relay(index, frame, level_db)
                      : receive_at_handheld(index, frame, level_db);
    });
  }
  static const char* sent_names[] = {
      "", "poll_sent", "response_sent", "access_sent", "granted_sent", "direct_sent"};
  static const char* received_names[] = {
      "", "poll_received", "response_received", "access_received", "granted_received", "direct_received"};
  if (frame.type != CELL)
    count_event(sent_names[frame.type]), count_event(received_names[frame.type], is_target_reached);
  while (recent_frames.front()->end_s < now_s - 4.3) recent_frames.pop_front();
}

// Returns the airtime that the duty cycle permits now. The rate and the burst keep every hour within the
// limit.
double get_credit_s(int index) {
  if (option::duty_cycle >= 1) return NEVER;
  Radio& radio = radios[index];
  double rate = option::duty_cycle - DUTY_BURST_S / 3600;
  radio.credit_s = min(DUTY_BURST_S, radio.credit_s + rate * (now_s - radio.credit_at_s));
  radio.credit_at_s = now_s;
  return radio.credit_s;
}

Frame& create_frame(FrameType type, int sender, int target, int frequency, int size) {
  Frame& frame = frames.emplace_back(long(frames.size() + 1), type, sender, target, frequency, size);
  frame.built_s = now_s;
  return frame;
}

// Returns when the last transmission ends that `index` senses on `frequency`, or 0 if the channel is clear.
double sense_carrier(int index, int frequency) {
  double clear_s = 0;
  for (const Frame* other : recent_frames)
    if (other->frequency == frequency && other->end_s > now_s && other->start_s + 0.03 <= now_s &&
        margins_db[index][other->sender] >= 0)
      clear_s = max(clear_s, other->end_s);
  return clear_s;
}

// Transmits without carrier sense, after the transmit jitter. Returns the end time, which READY reports.
double transmit_frame(Frame& frame) {
  Radio& radio = radios[frame.sender];
  frame.start_s = tune_radio(frame.sender, frame.frequency, now_s) + TRANSMIT_JITTER_S * draw_uniform();
  if (draw_uniform() < option::stall_share) frame.start_s += 0.1 + 0.2 * draw_uniform();
  radio.transmit_end_s = frame.end_s = frame.start_s + compute_airtime_s(frame.size);
  get_credit_s(frame.sender);
  radio.credit_s -= frame.end_s - frame.start_s;
  radio.airtime_s += (frame.end_s - frame.start_s) * is_measuring();
  recent_frames.push_back(&frame);
  call_at(frame.end_s, [&frame] { finish_frame(frame); });
  return frame.end_s;
}

// Transmits with the modem's carrier sense, and after a wait with a persistence of 0.5. The frame can no
// longer change.
void transmit_when_clear(Frame& frame, std::function<void()> handle_ready, bool is_deferred = false) {
  double clear_s = sense_carrier(frame.sender, frame.frequency);
  if (!clear_s && (!is_deferred || draw_uniform() < 0.5)) return call_at(transmit_frame(frame), handle_ready);
  call_at(clear_s ? clear_s : now_s + 0.05,
          [&frame, handle_ready] { transmit_when_clear(frame, handle_ready, true); });
}
