// The gateways' plan: trees, frequencies, periods and appointments. It is computed once, at time 0.
// Its inputs are the total load and a survey: the level at which each relay heard each radio while all nodes
// joined on one frequency, with a random error. It sees no traffic
// events, no handheld's own message rate and no later movement.
#pragma once
#include "medium.h"

constexpr double UNHEARD_DB = -99;
double survey_db[RADIO_COUNT][RELAY_COUNT];

struct Plan {
  int parents[RELAY_COUNT], handheld_counts[RELAY_COUNT];
  double subtree_counts[RELAY_COUNT], work_shares[RELAY_COUNT], overheads_s[RELAY_COUNT],
      path_costs[RELAY_COUNT];
  double airtime_shares[RELAY_COUNT], headers_s[RELAY_COUNT];  // The parts that count toward a duty cycle.
  double link_costs[RELAY_COUNT][RELAY_COUNT], attempt_counts[RELAY_COUNT][RELAY_COUNT];
} plan;

double get_plan_load() { return option::plan_load ? option::plan_load : option::load; }
double get_handheld_rate() { return get_plan_load() / 3600 / (RADIO_COUNT - RELAY_COUNT); }
double compute_access_cost(double level_db) {
  return option::weak_cost * exp(-level_db / option::weak_scale_db);
}
double compute_price(double utilization) {
  return option::price_gain * pow(min(utilization, 1.3), option::price_power);
}
double get_cell_frame_s() { return compute_airtime_s(option::cell_header) + get_latency_max_s(); }
double get_exchange_overhead_s() {
  return compute_airtime_s(option::poll_header) + compute_airtime_s(option::response_header) +
         get_latency_min_s() + get_latency_max_s() + TRANSMIT_JITTER_S;
}
double get_planned_utilization(int relay) {
  double airtime_share = plan.airtime_shares[relay] + plan.headers_s[relay] / option::period_max_s;
  return max(plan.work_shares[relay] + plan.overheads_s[relay] / option::period_max_s,
             airtime_share / option::duty_cycle);
}
bool is_aligned(int relay) {
  return option::grid_s && plan.parents[relay] >= 0 && !contains(plan.parents, relay);
}

void survey_links() {
  for (int index = 0; index < RADIO_COUNT; index++)
    for (int relay = 0; relay < RELAY_COUNT; relay++) {
      double margin_db = margins_db[index][relay],
             error_db =
                 (is_relay(index) ? option::relay_error_db : option::handheld_error_db) * draw_normal();
      survey_db[index][relay] = margin_db < 0 ? UNHEARD_DB : std::clamp(margin_db + error_db, 0., 31.);
      if (!is_relay(index) || relay >= index) continue;
      double level_db = survey_db[relay][index] = survey_db[index][relay];
      plan.link_costs[index][relay] = plan.link_costs[relay][index] =
          option::hop_cost + option::relay_weak_cost * exp(-level_db / option::relay_weak_scale_db) +
          10 * exp(-level_db);
      plan.attempt_counts[index][relay] = plan.attempt_counts[relay][index] =
          1 / (1 - min(0.9, compute_loss(level_db - 0.5)));
    }
}

// Updates the plan's loads and returns its cost, which is NEVER if the parents form a cycle.
double evaluate_plan() {
  double rate = get_handheld_rate(), exchange_s = get_exchange_overhead_s(), cost = 0;
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    plan.subtree_counts[relay] = plan.path_costs[relay] = 0;
    plan.work_shares[relay] = plan.handheld_counts[relay] * rate * option::cell_message_s;
    plan.overheads_s[relay] = get_cell_frame_s();
    plan.airtime_shares[relay] = plan.handheld_counts[relay] * rate * option::link_message_s * 0.6;
    plan.headers_s[relay] = 2 * compute_airtime_s(option::cell_header);
  }
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    for (int hop = relay, depth = 0; plan.parents[hop] >= 0; hop = plan.parents[hop]) {
      if (++depth > 8) return NEVER;
      plan.subtree_counts[hop] += plan.handheld_counts[relay];
      plan.path_costs[relay] +=
          plan.link_costs[hop][plan.parents[hop]] * (1 + option::depth_gain * (depth - 1));
    }
    cost += plan.path_costs[relay] * (plan.handheld_counts[relay] + 3);
  }
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    int parent = plan.parents[relay];
    if (parent < 0) continue;
    double attempt_count = plan.attempt_counts[relay][parent];
    for (int end : {relay, parent}) {
      plan.work_shares[end] += plan.subtree_counts[relay] * rate * option::link_message_s * attempt_count;
      plan.airtime_shares[end] +=
          plan.subtree_counts[relay] * rate * option::link_message_s * attempt_count / 2;
      plan.headers_s[end] += compute_airtime_s(option::poll_header) * attempt_count;
      plan.overheads_s[end] += exchange_s * attempt_count * option::overhead_factor;
    }
  }
  for (int relay = 0; relay < RELAY_COUNT && option::balance_trees; relay++) {
    double utilization = get_planned_utilization(relay);
    cost += compute_price(utilization) * utilization / (option::price_power + 1) / rate;
  }
  return cost;
}

// Returns the marginal cost of a handheld in `cell`. Relays compute the same sum from their measured
// utilization.
double compute_planned_price(int cell) {
  double price =
      plan.path_costs[cell] + compute_price(get_planned_utilization(cell)) * option::cell_message_s;
  for (int hop = cell; plan.parents[hop] >= 0; hop = plan.parents[hop])
    price += option::link_message_s * (compute_price(get_planned_utilization(hop)) +
                                       compute_price(get_planned_utilization(plan.parents[hop])));
  return price;
}

// Lets each handheld select its cell from the prices, as it would during the join.
void assign_handhelds(bool is_assigned) {
  double prices[RELAY_COUNT];
  for (int index = RELAY_COUNT, is_stale = true; index < RADIO_COUNT; index++) {
    if (std::exchange(is_stale, false)) {
      evaluate_plan();
      for (int relay = 0; relay < RELAY_COUNT; relay++)
        prices[relay] =
            is_assigned && option::online_prices ? compute_planned_price(relay) : plan.path_costs[relay];
    }
    int& cell = handhelds[index].cell;
    std::pair best{NEVER, 0};
    for (int relay = 0; relay < RELAY_COUNT; relay++)
      if (survey_db[index][relay] >= 0)
        best = min(best, {prices[relay] + compute_access_cost(survey_db[index][relay]) -
                              0.1 * (is_assigned && relay == cell),
                          relay});
    if (is_assigned && best.second == cell) continue;
    plan.handheld_counts[cell] -= is_assigned, plan.handheld_counts[cell = best.second]++;
    is_stale = is_assigned;
  }
}

// Starts from shortest paths, then alternates simulated annealing of the parents with the handhelds'
// selection.
void plan_trees() {
  vector<double> distances(RELAY_COUNT);
  vector<std::pair<int, int>> candidates;
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    plan.parents[relay] = -1, distances[relay] = roles[relay] == GATEWAY ? 0 : NEVER;
    for (int peer = 0; peer < RELAY_COUNT; peer++)
      if (roles[relay] == RELAY && survey_db[relay][peer] >= 0) candidates.push_back({relay, peer});
  }
  for (int pass = 0; pass < 10; pass++)
    for (auto [relay, peer] : candidates)
      if (double distance = distances[peer] + plan.link_costs[relay][peer]; distance < distances[relay])
        distances[relay] = distance, plan.parents[relay] = peer;
  assign_handhelds(false);
  for (int round = 0; round < option::plan_rounds; round++) {
    double cost = evaluate_plan(), temperature = 10 * pow(0.002, round / option::plan_rounds);
    for (int step = 0; step < 1200; step++) {
      auto [relay, peer] = candidates[random_engine() % candidates.size()];
      int previous = std::exchange(plan.parents[relay], peer);
      double new_cost = evaluate_plan();
      if (new_cost <= cost - temperature * log(draw_uniform() + 1e-12))
        cost = new_cost;
      else
        plan.parents[relay] = previous;
    }
    assign_handhelds(true);
  }
  evaluate_plan();
}

// Minimizes the expected number of frames that co-channel transmissions destroy, by simulated annealing.
// A relay's frequency carries its own frames, its handhelds' frames and its children's responses.
void plan_frequencies() {
  static double conflicts[RELAY_COUNT][RELAY_COUNT];
  struct Flow {
    int owner, sender, receiver;
    double weight, duty;
  };
  vector<Flow> flows;
  double rate = max(get_handheld_rate(), 0.002);
  for (int index = RELAY_COUNT; index < RADIO_COUNT; index++) {
    int cell = handhelds[index].cell;
    flows.push_back({cell, index, cell, 1, rate * 0.8});
    flows.push_back({cell, cell, index, 1, rate * 0.35 + option::idle_duty / plan.handheld_counts[cell]});
  }
  for (int relay = 0; relay < RELAY_COUNT; relay++)
    if (int parent = plan.parents[relay]; parent >= 0) {
      double count = plan.subtree_counts[relay] + 3, duty = count * rate * 0.3 + 0.03;
      flows.push_back({parent, relay, parent, option::link_weight * count, duty});
      flows.push_back({parent, parent, relay, option::link_weight * count, duty});
    }
  auto get_survey_db = [](int a, int b) {
    return a == b || !is_relay(min(a, b)) ? UNHEARD_DB : survey_db[max(a, b)][min(a, b)];
  };
  for (auto& victim : flows)
    for (auto& source : flows) {
      double level_db = get_survey_db(source.sender, victim.receiver);
      if (level_db < 0 || victim.owner == source.owner) continue;
      if (victim.receiver == victim.owner && source.sender == source.owner && is_aligned(victim.owner) &&
          is_aligned(source.owner))
        continue;
      double ratio_db = get_survey_db(victim.sender, victim.receiver) - level_db;
      double conflict = victim.weight * source.duty / (1 + exp((ratio_db - 7) / 3.5));
      conflicts[victim.owner][source.owner] += conflict, conflicts[source.owner][victim.owner] += conflict;
    }
  // Handhelds will walk, so relays within two hops conflict even if the survey shows no common handheld.
  for (int a = 0; a < RELAY_COUNT; a++)
    for (int b = 0; b < RELAY_COUNT; b++) {
      double path_count = 3 * (survey_db[a][b] >= 0);
      for (int via = 0; via < RELAY_COUNT; via++)
        path_count += survey_db[a][via] >= 0 && survey_db[via][b] >= 0;
      conflicts[a][b] += option::two_hop_weight * min(path_count, 8.) * (a != b) * !option::grid_s;
    }
  int frequency_count = option::frequencies, step_count = option::coloring ? 60000 : 0;
  for (Relay& relay : relays) relay.frequency = random_engine() % frequency_count;
  for (int step = 0; step < step_count; step++) {
    int relay = random_engine() % RELAY_COUNT, frequency = random_engine() % frequency_count;
    int current = relays[relay].frequency;
    double change = 0.02 * (plan.handheld_counts[relay] + plan.subtree_counts[relay] + 1) *
                    ((frequency == DIRECT_FREQUENCY) - (current == DIRECT_FREQUENCY));
    for (int peer = 0; peer < RELAY_COUNT; peer++)
      change += conflicts[relay][peer] *
                ((relays[peer].frequency == frequency) - (relays[peer].frequency == current));
    if (change <= -5 * pow(0.002, double(step) / step_count) * log(draw_uniform() + 1e-12))
      relays[relay].frequency = frequency;
  }
}

// Gives the children of `index` consecutive appointments from `start_s`. The busiest child is first and never
// waits. The spacing is wider where the next child is busier than the parent, so that the idler node waits.
void plan_appointments(int index, double start_s) {
  Relay& relay = relays[index];
  std::ranges::sort(relay.children, {}, [](auto& child) { return -get_planned_utilization(child.index); });
  for (size_t position = 0; position < relay.children.size(); position++) {
    Child& child = relay.children[position];
    double payload_s =
        plan.subtree_counts[child.index] * get_handheld_rate() * option::link_message_s * relay.period_s;
    relays[child.index].visit_due_s = child.due_s = start_s;
    plan_appointments(child.index, start_s + get_exchange_overhead_s() + payload_s * option::child_offset);
    int next = relay.children[min(position + 1, relay.children.size() - 1)].index;
    double excess = get_planned_utilization(next) - get_planned_utilization(index);
    start_s += get_exchange_overhead_s() + payload_s * option::spacing * exp(option::spacing_gain * excess);
  }
}

void create_plan() {
  survey_links();
  plan_trees();
  plan_frequencies();
  double load_share = min(1., get_plan_load() / option::period_load);
  vector<double> periods_s(RELAY_COUNT, std::lerp(option::period_idle_s, option::period_min_s, load_share));
  for (int index = 0; index < RELAY_COUNT; index++) {
    Relay& relay = relays[index];
    relay.parent = plan.parents[index], relay.path_cost = plan.path_costs[index];
    for (relay.root = index; plan.parents[relay.root] >= 0; relay.root = plan.parents[relay.root])
      relay.depth++;
    for (int peer = 0; peer < RELAY_COUNT; peer++)
      if (survey_db[index][peer] >= 0 && !contains(relay.neighbor_frequencies, relays[peer].frequency))
        relay.neighbor_frequencies.push_back(relays[peer].frequency);
    if (relay.parent >= 0) relays[relay.parent].children.push_back({index});
    double period_s =
        plan.overheads_s[index] / max(0.01, option::period_utilization - plan.work_shares[index]);
    periods_s[relay.root] = max(periods_s[relay.root], min(period_s, option::period_max_s));
  }
  // Periods differ slightly, so that no two trees collide or hide from a scan in every cycle.
  for (double& period_s : periods_s) period_s *= 0.93 + 0.14 * draw_uniform();
  for (int index = 0; index < RELAY_COUNT; index++) {
    Relay& relay = relays[index];
    relay.period_s = periods_s[relay.root];
    relay.overhead_share = get_cell_frame_s() / relay.period_s;
    relay.work_share =
        plan.work_shares[index] + plan.overheads_s[index] / relay.period_s - relay.overhead_share;
    // A relay with little else to do waits longer for its poll.
    double link_share = plan.subtree_counts[index] * get_handheld_rate() * option::link_message_s;
    double other_share = relay.work_share - link_share - get_exchange_overhead_s() / relay.period_s;
    relay.airtime_share = plan.airtime_shares[index] + plan.headers_s[index] / relay.period_s;
    relay.visit_max_s =
        relay.period_s * max(0.35, option::visit_share - option::visit_reserve * other_share * 0.5);
  }
  for (int index = 0; index < RELAY_COUNT; index++)
    if (roles[index] == GATEWAY) plan_appointments(index, 1 + periods_s[index] * draw_uniform());
}

// Reads the plan that product_plan.py writes. The handhelds select their cells from a survey of their own.
void read_plan(std::istream& input) {
  for (int index = 0; index < RELAY_COUNT; index++) {
    Relay& relay = relays[index];
    int mask;
    double offset_s;
    if (!(input >> relay.parent >> relay.root >> relay.depth >> relay.frequency >> mask >> relay.period_s >>
          offset_s >> relay.visit_max_s >> relay.path_cost >> relay.work_share))
      exit_with_error("standard input has no plan for relay ", index);
    plan.parents[index] = relay.parent, relay.overhead_share = get_cell_frame_s() / relay.period_s;
    for (int frequency = 0; frequency < option::frequencies; frequency++)
      if (mask >> frequency & 1) relay.neighbor_frequencies.push_back(frequency);
    if (relay.parent < 0) continue;
    relay.visit_due_s = 1 + offset_s;
    relays[relay.parent].children.push_back({.index = index, .due_s = relay.visit_due_s});
  }
  survey_links();
  for (int round = 0; round < 4; round++) assign_handhelds(round);
  evaluate_plan();
}
