// The gateway-side plan: each relay's parent, frequencies and advertised cost.
// Its inputs are measurements that relays can report: the margins between relays (1 dB of error), the
// messages of each cell during the warm-up, and the share of each other cell's frames that a relay hears
// (plan_survey).
#pragma once
#include <array>

#include "routing.h"

// Airtime for each message: from a handheld, to a handheld, to a parent and to a child.
constexpr float CELL_UP_S = 0.55, CELL_DOWN_S = 0.6, LINK_UP_S = 0.35, LINK_DOWN_S = 0.5;
constexpr float HANDHELD_LEVEL_DB = 14, SENSED_WEIGHT = 0.3;
constexpr int DEPTH_MAX = 12;

struct Plan {
  std::array<int, RELAY_COUNT> parents, home_frequencies, cell_frequencies;
};
struct Survey {
  vector<int> peers[RELAY_COUNT];
  float link_costs[RELAY_COUNT][RELAY_COUNT];
  // [receiver][sender][interferer]: the chance that an overlap destroys the frame. RELAY_COUNT is a handheld.
  float overlap_losses[RELAY_COUNT][RELAY_COUNT + 1][RELAY_COUNT + 1];
  float loads[RELAY_COUNT];                     // Each cell's share of all messages.
  float heard_loads[RELAY_COUNT][RELAY_COUNT];  // [receiver][cell]: the part of that share that it hears.
  vector<int> heard_cells[RELAY_COUNT];
} survey;
Plan current_plan;

void survey_relay_links() {
  auto get_level_db = [](int receiver, int sender) {
    return sender == RELAY_COUNT ? HANDHELD_LEVEL_DB : get_measured_margin_db(receiver, sender);
  };
  for (int receiver = 0; receiver < RELAY_COUNT; receiver++) {
    for (int peer = 0; peer < RELAY_COUNT; peer++) {
      if (margins_db[receiver][peer] < 0) continue;
      survey.peers[receiver].push_back(peer);
      survey.link_costs[receiver][peer] =
          compute_link_cost(get_measured_margin_db(receiver, peer), option::weak_cost, option::weak_scale_db);
    }
    vector<int> senders = survey.peers[receiver];
    senders.push_back(RELAY_COUNT);
    for (int sender : senders)
      for (int other : senders) {
        double excess_db = get_level_db(receiver, sender) - get_level_db(receiver, other) - 6;
        bool is_sensed = max(sender, other) < RELAY_COUNT && margins_db[sender][other] >= 0;
        survey.overlap_losses[receiver][sender][other] = (sender != other || sender == RELAY_COUNT) *
                                                         (is_sensed ? SENSED_WEIGHT : 1) /
                                                         (1 + exp(excess_db / 2.5));
      }
  }
}

// Returns the mean cost of a message: its links, the interference on them, and the load of the relays that it
// passes. Returns NEVER for a loop. In TREE and SPLIT, it sets each relay's home frequency to its root's.
float evaluate_plan(Plan& plan) {
  float subtree_loads[RELAY_COUNT] = {}, absences[RELAY_COUNT] = {},
        airtimes[RELAY_COUNT][FREQUENCY_COUNT_MAX] = {};
  auto &parents = plan.parents, &homes = plan.home_frequencies, &cells = plan.cell_frequencies;
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    int node = relay;
    for (int depth = 0; subtree_loads[node] += survey.loads[relay], parents[node] >= 0; node = parents[node])
      if (++depth > DEPTH_MAX) return NEVER;
    if (is_design(TREE) || is_design(SPLIT)) homes[relay] = homes[node];
    if (!is_design(SPLIT)) cells[relay] = homes[relay];
  }
  auto get_down_frequency = [&](int child) {
    bool is_visiting =
        is_design(PHASES) || (parents[parents[child]] < 0 ? option::linger_s : option::relay_linger_s);
    return homes[is_visiting ? parents[child] : child];
  };
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    airtimes[relay][cells[relay]] += CELL_DOWN_S * survey.loads[relay];
    absences[relay] += (cells[relay] != homes[relay]) * CELL_DOWN_S * survey.loads[relay];
    if (parents[relay] < 0) continue;
    if (homes[relay] != homes[parents[relay]]) {
      bool is_visiting = get_down_frequency(relay) != homes[relay];
      absences[relay] += (LINK_UP_S + is_visiting * LINK_DOWN_S) * subtree_loads[relay];
      absences[parents[relay]] += !is_visiting * LINK_DOWN_S * subtree_loads[relay];
    }
    airtimes[relay][homes[parents[relay]]] += LINK_UP_S * subtree_loads[relay];
    airtimes[parents[relay]][get_down_frequency(relay)] += LINK_DOWN_S * subtree_loads[relay];
  }
  auto sum_interference = [&](int receiver, int sender, int frequency) {
    const float* losses = survey.overlap_losses[receiver][sender];
    float relay_sum = 0, cell_sum = 0;
    for (int peer : survey.peers[receiver]) relay_sum += airtimes[peer][frequency] * losses[peer];
    for (int cell : survey.heard_cells[receiver])
      cell_sum += (homes[cell] == frequency) * survey.heard_loads[receiver][cell];
    float deafness = (frequency == homes[receiver]) * option::plan_deafness * absences[receiver];
    return relay_sum + CELL_UP_S * cell_sum * losses[RELAY_COUNT] + deafness;
  };
  float link_cost = 0, interference = 0, imbalance = 0, rate = option::plan_load / 3600;
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    float own = survey.loads[relay], total = subtree_loads[relay];
    int parent = parents[relay];
    float utilization = rate * (option::plan_cell_s * own +
                                (LINK_UP_S + LINK_DOWN_S) * (total - own + (parent >= 0) * total));
    float cell_interference = sum_interference(relay, RELAY_COUNT, homes[relay]);
    utilization += option::plan_busy * rate * cell_interference;
    imbalance += total * utilization * utilization, interference += own * cell_interference;
    if (is_design(SPLIT))
      interference += SENSED_WEIGHT * own * sum_interference(relay, RELAY_COUNT, cells[relay]);
    if (parent < 0) continue;
    link_cost +=
        total * (survey.link_costs[relay][parent] + option::plan_crossing * (homes[relay] != homes[parent]));
    if (parents[parent] >= 0)
      link_cost += total * option::plan_deep_crossing * (homes[relay] != homes[parent]);
    interference += total * (sum_interference(parent, relay, homes[parent]) +
                             sum_interference(relay, parent, get_down_frequency(relay)));
  }
  return link_cost + option::plan_interference * rate * interference + option::plan_balance * imbalance;
}

// Simulated annealing. A step changes one relay's parent or frequency.
void anneal_plan(Plan& plan, double start_temperature) {
  float cost = evaluate_plan(plan);
  for (int step = 0; step < option::plan_steps; step++) {
    Plan trial = plan;
    int relay = random_engine() % RELAY_COUNT, frequency = random_engine() % int(option::frequencies);
    auto& peers = survey.peers[relay];
    if (option::plan_trees && nodes[relay].role == RELAY && step % 2)
      trial.parents[relay] = peers[random_engine() % peers.size()];
    else if (is_design(SPLIT) && (nodes[relay].role == RELAY || step % 2))
      trial.cell_frequencies[relay] = frequency;
    else if (is_design(TREE) && nodes[relay].role == RELAY)
      continue;
    else
      trial.home_frequencies[relay] = frequency;
    double temperature = start_temperature * pow(0.01, step / option::plan_steps);
    float trial_cost = evaluate_plan(trial);
    if (trial_cost < cost - temperature * log(draw_uniform())) plan = trial, cost = trial_cost;
  }
}

// Moves each relay's advertised cost toward the marginal cost of a message in its cell.
void update_prices(double gain) {
  constexpr float LOAD_STEP = 0.002;
  float cost = evaluate_plan(current_plan);
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    survey.loads[relay] += LOAD_STEP, survey.heard_loads[relay][relay] += LOAD_STEP;
    double price = option::price_scale * (evaluate_plan(current_plan) - cost) / LOAD_STEP;
    survey.loads[relay] -= LOAD_STEP, survey.heard_loads[relay][relay] -= LOAD_STEP;
    nodes[relay].cost += gain * (min(price, 200.) - nodes[relay].cost);
  }
}

// Lets each handheld select a relay by the current costs, and moves the surveyed loads toward the result.
void survey_cells(const vector<float>& handheld_loads, float gain) {
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    survey.loads[relay] *= 1 - gain;
    for (float& load : survey.heard_loads[relay]) load *= 1 - gain;
  }
  for (int index = RELAY_COUNT; index < radio_count; index++) {
    Node& node = nodes[index];
    for (int relay = 0; relay < RELAY_COUNT; relay++) node.neighbors[relay].cost = nodes[relay].cost;
    node.parent = -1;
    int cell = node.last_relay = node.parent = select_relay(node);
    survey.loads[cell] += gain * handheld_loads[index];
    for (int relay = 0; relay < RELAY_COUNT; relay++)
      if (relay == cell || (option::plan_survey && margins_db[index][relay] >= 0))
        survey.heard_loads[relay][cell] += gain * handheld_loads[index];
  }
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    survey.heard_cells[relay].clear();
    for (int cell = 0; cell < RELAY_COUNT; cell++)
      if (cell == relay || survey.heard_loads[relay][cell] > 1e-4) survey.heard_cells[relay].push_back(cell);
  }
}

// Recomputes the costs, but not the trees or frequencies, from each cell's recent messages.
void refresh_prices() {
  double total_count = 1;
  for (int relay = 0; relay < RELAY_COUNT; relay++) total_count += nodes[relay].cell_message_count;
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    double load = std::exchange(nodes[relay].cell_message_count, 0) / total_count;
    survey.heard_loads[relay][relay] = survey.loads[relay] += 0.3 * (load - survey.loads[relay]);
  }
  update_prices(0.5);
  call_at(now_s + option::price_period_s, refresh_prices);
}

// Selects the other frequency on which `relay` hears the least traffic.
int select_data_frequency(int relay) {
  vector<double> levels(option::frequencies);
  for (double& level : levels) level = 1e-4 * draw_uniform();
  for (int peer : survey.peers[relay]) {
    levels[nodes[peer].home_frequency] += 0.005 + 2 * survey.loads[peer];
    if (nodes[peer].parent >= 0)
      levels[nodes[nodes[peer].parent].home_frequency] += 0.002 + survey.loads[peer];
  }
  for (int cell : survey.heard_cells[relay])
    levels[nodes[cell].home_frequency] += survey.heard_loads[relay][cell];
  levels[nodes[relay].home_frequency] = NEVER;
  return std::ranges::min_element(levels) - levels.begin();
}

// Starts from the distributed trees. The warm-up's messages stand for the traffic history.
void make_plan(double warmup_s) {
  vector<float> handheld_loads(NODE_COUNT_MAX, 1);
  for (auto& message : messages)
    if (message.sent_s < warmup_s) handheld_loads[message.sender]++, handheld_loads[message.recipient]++;
  float total = std::accumulate(&handheld_loads[RELAY_COUNT], &handheld_loads[radio_count], 0.f);
  for (float& load : handheld_loads) load /= total;
  survey_relay_links();
  survey_cells(handheld_loads, 1);
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    current_plan.parents[relay] = nodes[relay].parent;
    current_plan.home_frequencies[relay] = random_engine() % int(option::frequencies);
    current_plan.cell_frequencies[relay] = random_engine() % int(option::frequencies);
  }
  for (double temperature : {0.1, 0.03, 0.01}) {
    anneal_plan(current_plan, temperature);
    for (int pass = 0; option::plan_trees && pass < 12; pass++)
      update_prices(0.5), survey_cells(handheld_loads, temperature > 0.01 ? 0.15 : 0.08);
  }
  for (int relay = 0; relay < RELAY_COUNT; relay++) {
    Node& node = nodes[relay];
    node.parent = current_plan.parents[relay], node.root = relay, node.depth = 0;
    node.frequency = node.home_frequency = current_plan.home_frequencies[relay];
    node.cell_frequency = current_plan.cell_frequencies[relay];
    while (current_plan.parents[node.root] >= 0) node.root = current_plan.parents[node.root], node.depth++;
  }
  for (int relay = 0; relay < RELAY_COUNT; relay++)
    nodes[relay].data_frequency = select_data_frequency(relay);
  for (int index = RELAY_COUNT; index < radio_count; index++)
    nodes[index].frequency = nodes[nodes[index].parent].cell_frequency;
  if (option::plan_trees && option::price_period_s)
    call_at(warmup_s / 2 + option::price_period_s, refresh_prices);
}
