// A throwaway model of the wide farm, driven by the visits that record_visits.cpp wrote. One path
// here stands for kWeight. Settings are environment variables. Usage: policy_model FOLDER SHOT...
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <deque>
#include <fstream>
#include <numeric>
#include <queue>
#include <set>

#include "base/math/hilbert.h"
#include "base/sampling/random.h"
#include "coordinator/film/steal_targets.h"
#include "coordinator/scenes/hot_region_balancer.h"

using namespace ferry;
using std::vector;
static double env(const char* n, double d) { const char* v = getenv(n); return v ? atof(v) : d; }
#define OPT(n, d) static const double n = env(#n, d);
OPT(WEIGHT, 64) OPT(ROOM, 360) OPT(FORE, 8) OPT(RENT, 256) OPT(LAT, 0.07) OPT(HOP, 2.5) OPT(FETCHES, 8)
OPT(DEP, 1) OPT(DEP_PERIOD, 1) OPT(SCATTER, 1) OPT(WINDOW, 0) OPT(NEW, 0) OPT(IDLE, 0) OPT(LEAST, 32) OPT(STICKY, 0)
OPT(BEHIND, 1.15) OPT(BEHIND_NEW, 1.15) OPT(ORACLE, 0) OPT(LOG, 0) OPT(SPP, 64) OPT(LOAD, 4) OPT(SPEED, 1) OPT(GUEST, 1)
OPT(DEFER, 0) OPT(KEEP, 0.25) OPT(BOUNCE, 0) OPT(BOUNCEW, 1) OPT(HOLD, 0) OPT(JAM, 0) OPT(JAMQ, 0.1) OPT(LOTTERY, 1) OPT(HOLDERS, 0) OPT(SPREAD, 0) OPT(NOPASS, 0) OPT(IDLE_AT, 0.2) OPT(RANDOM, 0) OPT(THIN, 0)
constexpr int W = 400, TILES = 120 * 68;
constexpr double DT = 0.002;
struct ShotData { vector<uint32_t> words; vector<uint32_t> starts; vector<float> cost; float shade; vector<double> tile_cost; };
static vector<float> bytes;
static size_t R;
static ShotData load(const std::string& folder, const std::string& name) {
  ShotData s;
  std::ifstream in(folder + "/" + name + ".trace", std::ios::binary | std::ios::ate);
  s.words.resize(in.tellg() / 4); in.seekg(0); in.read((char*)s.words.data(), s.words.size() * 4);
  R = s.words[0]; bytes.resize(R);
  for (size_t r = 0; r < R; ++r) bytes[r] = s.words[1 + r] * 12.0f;
  vector<double> t(R), n(R); double all = 0, shades = 0;
  for (size_t p = 1 + R; p < s.words.size(); p += 1 + s.words[p]) {
    s.starts.push_back(p);
    for (size_t i = 1; i <= s.words[p]; ++i) {
      const uint32_t w = s.words[p + i];
      if ((w >> 16 & 3) == 3) { ++shades; continue; }
      const double c = std::min<double>(w >> 18, 1500) + 20; t[w & 0xffff] += c; ++n[w & 0xffff]; all += c;
    }
  }
  const double us = (name == "aerial" ? 9 : name == "market" ? 21 : name == "street" ? 8.5 : 6.9) * 1e-6 * WEIGHT / SPEED;
  s.cost.resize(R);
  for (size_t r = 0; r < R; ++r) s.cost[r] = n[r] ? t[r] / n[r] / all * s.starts.size() * us * 0.72 : 0;
  s.shade = us * 0.28 * s.starts.size() / (shades + s.starts.size());
  s.tile_cost.resize(TILES);
  for (size_t k = 0; k < s.starts.size(); ++k) {
    const size_t p = s.starts[k]; s.tile_cost[k / 256] += s.shade;
    for (size_t i = 1; i <= s.words[p]; ++i) { const uint32_t w = s.words[p + i]; s.tile_cost[k / 256] += (w >> 16 & 3) == 3 ? s.shade : s.cost[w & 0xffff]; }
  }
  return s;
}
struct Task { uint32_t at, end; uint16_t home, to; bool shadow; bool bounced = false; bool local = false; bool may = false; uint16_t from = 0; };
struct Piece { uint16_t tile; uint8_t pass; int paths; };
struct Fetch { uint32_t region; double ready; int source; int stage; };
struct Worker {
  vector<uint8_t> state;  // 0 none, 1 fetching, 2 replica, 3 served
  vector<float> visits, recent; vector<uint16_t> route; vector<uint32_t> fwd; vector<bool> duty; vector<uint32_t> duties;
  vector<uint32_t> seen; vector<bool> is_seen;
  double held = 0, time = 0, busy = 0, guest = 0, told_busy = 0, told_guest = 0, idle = 0, debt = 0, send_free = 0, load_free = 0, idleness = 0;
  std::deque<Task> inbox; std::deque<Piece> pieces[4]; Piece cur{}; bool cur_stolen = false; std::deque<Piece> hand;
  std::map<uint32_t, vector<Task>> parked; double fore = 1; bool no_room = false; vector<Task> deferred; vector<Fetch> fetches; vector<uint32_t> cands;
  double out = 0, window = 0, returned = 0, last_cut = -9; bool full = false, heard = false, cut = false, ever = false;
  double left = 0, all = 0, started = 0, fvisits = 0, next_ask = 0, since_fade = 0; int last_victim = -1;
  std::map<int, std::pair<double, int>> refused; vector<int> known; vector<WorkerNumber> suggested;
  vector<float> senders = vector<float>(W); float heaviest = 0; vector<float> jam = vector<float>(W, -9);
  int pass() const { for (int p = 0; p < 4; ++p) if (!pieces[p].empty()) return p; return kNoPass; }
};
static vector<Worker> ws(W);
static vector<WorkerNumber> server;
static vector<vector<int>> askers;
static Random rng(1);
static double clock_base = 1000;

static void frame(const ShotData& s, const std::string& name, HotRegionBalancer& bal) {
  static std::string last; const bool same = last == name; last = name;
  static std::map<std::string, vector<vector<int>>> known_by_view; auto& known = known_by_view[name]; known.resize(W);
  bal.set_view(name);
  const vector<uint32_t> order = hilbert_order(120, 68);
  vector<vector<uint32_t>> patch(W);
  const double total = std::accumulate(s.tile_cost.begin(), s.tile_cost.end(), 0.0); double run = 0;
  for (int i = 0; i < TILES; ++i) {
    patch[ORACLE ? std::min<int>(W - 1, (run + s.tile_cost[order[i]] / 2) / total * W) : size_t(i) * W / TILES].push_back(order[i]); run += s.tile_cost[order[i]];
  }
  if (SPREAD) {  // Several shorter runs for each worker.
    patch.assign(W, {});
    for (int i = 0; i < TILES; ++i) patch[size_t(i) * W * int(SPREAD) / TILES % W].push_back(order[i]);
  }
  const double ideal = total / 256 * 1024 * SPP / WEIGHT / W;
  for (int w = 0; w < W; ++w) {
    Worker& k = ws[w]; k.known = known[w];
    if (SCATTER) std::ranges::sort(patch[w], {}, [](uint32_t t) { return t * 0x9e3779b1u; });
    const int ends[5] = {0, 1, int(std::max(1.0, SPP / 16)), int(SPP / 4), int(SPP)};
    k.left = 0;
    for (int p = 0; p < 4; ++p) for (uint32_t t : patch[w]) for (int n = ends[p + 1] - ends[p]; n > 0; n -= 4) {
      k.pieces[p].push_back({uint16_t(t), uint8_t(p), int(std::min(n, 4) * 1024 / WEIGHT)}); k.left += k.pieces[p].back().paths; }
    k.all = k.left; k.time = k.busy = k.guest = k.told_busy = k.told_guest = k.idle = k.debt = k.send_free = k.load_free = k.started = k.fvisits = k.next_ask = k.idleness = 0;
    k.window = WINDOW ? WINDOW * 17 : 15600; k.ever = false; k.last_cut = -9; k.refused.clear(); k.last_victim = -1; k.jam.assign(W, -9);
    for (Fetch& f : k.fetches) k.state[f.region] = 2;
    k.fetches.clear();
    double sum = 0; for (float& v : k.visits) sum += v *= KEEP;
    if (!same && sum > k.held / RENT) for (float& v : k.visits) v *= k.held / RENT / sum;
    k.recent.assign(R, 0);
  }
  const int RING = 512; vector<vector<Task>> wire(RING); vector<vector<std::pair<uint16_t, float>>> credits(RING);
  vector<WorkerNumber> all(W); std::iota(all.begin(), all.end(), 0);
  double bounces = 0, hops = 0, copied = 0, stolen = 0, paths = 0, flying = 0, preview = 0, t95 = 0, copy_time = 0; const double all_paths = TILES * 1024.0 * SPP / WEIGHT;
  int step = 0; double now = 0; const int lat = LAT / DT;
  const auto advance = [&](int w, Task t, bool guest) {
    Worker& k = ws[w]; double cost = 0; bool away = false; const float value = guest ? WEIGHT * GUEST : WEIGHT; float gone = 0;
    const auto count = [&](uint32_t r) { k.visits[r] += value; k.recent[r] += value; k.fvisits += WEIGHT; k.since_fade += WEIGHT; if (!k.is_seen[r]) k.is_seen[r] = true, k.seen.push_back(r); };
    const auto send = [&](uint32_t at, uint32_t r, bool shadow) {
      if (HOLD && (k.state[r] == 1 || (HOLD > 1 && k.held < ROOM * 0.9e6 && k.visits[r] * k.fore * RENT >= bytes[r] && k.visits[r] >= LEAST))) {
        k.parked[r].push_back({at, t.end, t.home, uint16_t(w), shadow, false, true}); ++flying; gone += shadow ? 1 : 13; cost += 0.3e-6 * WEIGHT; return;
      }
      if (DEFER && now - k.jam[k.route[r]] < DEFER) {
        k.visits[r] += WEIGHT * (BOUNCEW - 1);
        if (t.home == w && !k.no_room) { k.deferred.push_back({at, t.end, t.home, uint16_t(w), shadow, false, true}); ++flying; gone += shadow ? 1 : 13; cost += 0.4e-6 * WEIGHT; return; }
      }
      if (t.bounced && at == t.at) k.visits[r] += WEIGHT * (BOUNCEW - 1);
      int to = k.route[r];
      if (HOLDERS && !askers[r].empty()) {  // Whoever gave this worker's referral.
        const size_t pick = (w * 2654435761u >> 8) % (askers[r].size() + 1);
        if (pick < askers[r].size() && ws[askers[r][pick]].state[r] == 2) to = askers[r][pick];
      }
      wire[(step + lat) % RING].push_back({at, t.end, t.home, uint16_t(to), shadow, false, false, !k.no_room}); ++hops; ++flying; cost += HOP * 0.4e-6 * WEIGHT; k.fwd[r] += WEIGHT; gone += shadow ? 1 : 13;
    };
    for (uint32_t at = t.at; at < t.end; ++at) {
      const uint32_t word = s.words[at], r = word & 0xffff, kind = word >> 16 & 3;
      if (t.shadow && at != t.at && kind != 2) break;
      if (kind == 1) away = false;
      if (kind == 2 && away) continue;
      if (kind != 3) count(r);
      if (k.state[r] < 2) {
        if (kind == 1 || kind == 2) { send(at, r, true); away = true; if (t.shadow) break; continue; }
        send(at, r, false); break;
      }
      cost += kind == 3 ? s.shade : s.cost[r];
    }
    if (guest) { cost += t.local ? 0 : HOP * 0.6e-6 * WEIGHT; k.guest += cost; --flying; credits[(step + (t.home == w ? 1 : lat)) % RING].emplace_back(t.home, ((t.shadow ? 1 : 13) - gone) * WEIGHT); }
    else { cost += s.shade; k.out += gone * WEIGHT; k.returned += (17 - gone) * WEIGHT; }
    k.time += cost; k.busy += cost;
  };
  const auto steal = [&](int w) {
    Worker& k = ws[w]; const int own = k.pass();
    if (!k.hand.empty() || own == 0 || now < k.next_ask) return;
    vector<int> list;
    if (k.last_victim >= 0) list.push_back(k.last_victim);
    if (STICKY) list.insert(list.end(), k.known.begin(), k.known.end());
    list.insert(list.end(), k.suggested.begin(), k.suggested.end());
    if (RANDOM) list.push_back(rng.below(W));
    for (int v : list) {
      if (v == w) continue;
      auto found = k.refused.find(v);
      if (found != k.refused.end() && found->second.second >= own && now < found->second.first) continue;
      Worker& o = ws[v]; k.next_ask = now + 0.006;
      const bool is_known = std::ranges::count(k.known, v) > 0;
      const bool behind = o.left / o.all > (is_known || !STICKY ? BEHIND : BEHIND_NEW) * k.left / k.all;
      const int p = o.pass();
      if (p < 4 && (behind || (p < own && (!NOPASS || (p == 0 && NOPASS == 1))))) {
        k.hand.push_back(o.pieces[p].back()); o.pieces[p].pop_back(); o.left -= k.hand.back().paths; stolen += k.hand.back().paths;
        k.last_victim = v; if (!is_known && p > 0) k.known.push_back(v); k.refused.erase(v);
      } else { k.refused[v] = {now + (own == kNoPass ? 0.1 : 0.8), own}; if (k.last_victim == v) k.last_victim = -1; }
      return;
    }
  };
  const auto review = [&](int w) {
    Worker& k = ws[w]; const double room = ROOM * 1e6; k.cands.clear();
    if (k.since_fade > 64 * room / RENT) { for (float& v : k.visits) v /= 2; k.since_fade = 0; }
    const double done = paths / all_paths;
    double fore = k.held < room * 7 / 8 ? std::clamp(std::floor(all_paths * WEIGHT / W * 4 / (k.fvisits + 1)) - 1, 1.0, FORE) : 1;
    if (NEW) fore = std::clamp((1 - done) * all_paths / W / (k.started + 1), 1.0, FORE);
    k.fore = fore; k.inbox.insert(k.inbox.end(), k.deferred.begin(), k.deferred.end()); k.deferred.clear();
    const bool idle = IDLE && k.idleness > IDLE_AT;
    for (uint32_t r : k.seen) {
      if (k.state[r] != 0) continue;
      double f = fore;
      if (idle) f *= IDLE;
      if (JAM && now - k.jam[k.route[r]] < 0.5) f *= JAM;
      if (k.visits[r] >= LEAST && k.visits[r] * f * RENT >= bytes[r]) k.cands.push_back(r);
    }
    std::erase_if(k.parked, [&](auto& e) {
      if (k.state[e.first] == 1 || (k.state[e.first] == 0 && std::ranges::count(k.cands, e.first) && k.held < ROOM * 0.9e6)) return false;
      k.inbox.insert(k.inbox.end(), e.second.begin(), e.second.end()); return true; });
    for (uint32_t r : k.duties) if (k.state[r] == 0) k.cands.push_back(r);
    std::ranges::sort(k.cands, {}, [&](uint32_t r) { return (k.duty[r] ? 1e15 : k.visits[r]) / bytes[r]; });
  };
  const auto buy = [&](int w) {
    Worker& k = ws[w];
    while (k.fetches.size() < FETCHES && !k.cands.empty()) {
      const uint32_t r = k.cands.back(); k.cands.pop_back();
      if (k.state[r] != 0) continue;
      bool ok = true;
      while (k.held + bytes[r] > ROOM * 1e6) {
        int worst = -1;
        for (uint32_t q : k.seen) if (k.state[q] == 2 && !k.duty[q] && (worst < 0 || k.visits[q] / bytes[q] < k.visits[worst] / bytes[worst])) worst = q;
        if (worst < 0 || (!k.duty[r] && k.visits[r] - (NEW ? 0 : bytes[r] / RENT) < 2 * k.visits[worst])) { ok = false; break; }
        k.state[worst] = 0; k.held -= bytes[worst];
      }
      k.no_room = !ok; if (!ok) { k.cands.clear(); break; }
      if (!k.is_seen[r]) k.is_seen[r] = true, k.seen.push_back(r);
      k.state[r] = 1; k.held += bytes[r]; copied += bytes[r];
      auto& a = askers[r]; std::erase(a, w); const size_t lot = rng.below(a.size() + 1);
      k.fetches.push_back({r, now + 0.015, lot < a.size() && ws[a[lot]].state[r] ? a[lot] : server[r], 0}); a.push_back(w);
    }
  };
  double log_idle = 0, log_hops = 0, log_paths = 0, log_copied = 0;
  for (; paths < all_paths || flying > 0; ++step) {
    now = step * DT;
    if (now > 60) break;
    for (const Task& t : wire[step % RING]) {
      Worker& k = ws[t.to];
      if (DEFER && t.bounced) { k.jam[t.from] = now; k.deferred.push_back({t.at, t.end, t.home, t.home, t.shadow, false, true}); continue; }
      if (BOUNCE && t.may && t.to != t.home && k.inbox.size() * WEIGHT > BOUNCE) {
        wire[(step + lat) % RING].push_back({t.at, t.end, t.home, t.home, t.shadow, true, false, false, t.to}); k.time += 0.2e-6 * WEIGHT; ++bounces; continue;
      }
      k.inbox.push_back(t); k.heaviest = std::max(k.heaviest, ++k.senders[t.home]);
      if (JAM && k.inbox.size() * WEIGHT > JAMQ * 2e5) ws[t.home].jam[t.to] = now;
      const double length = k.inbox.size() * WEIGHT / (preview == 0 ? 40000 : 160000);
      Worker& h = ws[t.home];
      if (!WINDOW && length >= 1 && k.senders[t.home] >= 0.25 * (3 - length) * k.heaviest) {
        h.heard = true;
        if (!h.cut && now - h.last_cut >= 0.3) h.window = std::max(3900.0, h.window * 0.75), h.last_cut = now, h.cut = h.ever = true, h.returned = 0;
      }
    }
    wire[step % RING].clear();
    for (auto [h, c] : credits[step % RING]) ws[h].out -= c, ws[h].returned += c;
    credits[step % RING].clear();
    if (step % 50 == 0) {
      vector<Backlog> b(W); bool first = false;
      for (int w = 0; w < W; ++w) { Worker& k = ws[w]; b[w] = {WorkerNumber(w), true, uint32_t(k.pass()), k.pass() < 4 ? uint32_t(k.pieces[k.pass()].size()) : 0, uint64_t(k.left * WEIGHT), uint64_t(k.all * WEIGHT)}; first |= k.pass() == 0; }
      if (!first && preview == 0) preview = now;
      auto l = suggest_lenders(b);
      for (int w = 0; w < W; ++w) { ws[w].suggested = l[w]; if (!LOTTERY) ws[w].suggested = {WorkerNumber((w + 1) % W), WorkerNumber((w + W - 1) % W)}; }
    }
    if (DEP && step > 0 && step % int(1.3 * DEP_PERIOD / DT) == 0) {
      for (int w = 0; w < W; ++w) {
        Worker& k = ws[w]; pb::Traffic t;
        t.set_busy_microseconds((k.busy - std::exchange(k.told_busy, k.busy)) * 1e6); t.set_guest_microseconds((k.guest - std::exchange(k.told_guest, k.guest)) * 1e6);
        for (uint32_t r = 0; r < R; ++r) { if (k.fwd[r]) t.add_regions(r), t.add_forwarded(std::exchange(k.fwd[r], 0)); if (k.duty[r] && k.state[r] >= 2) t.add_duties_at_hand(r); }
        bal.hear(w, t);
      }
      clock_base += 2;
      if (bal.review({server, all, uint64_t(18e9 / R), uint64_t(ROOM * 1e6)}, Instant(Duration(int64_t(clock_base * 1e6))))) {
        const auto& p = bal.plan();
        for (int w = 0; w < W; ++w) {
          Worker& k = ws[w]; k.duty.assign(R, false); k.duties.clear(); k.route = server;
          for (int n = 0; n < p.regions_size();) {
            const uint32_t r = p.regions(n); vector<int> ready;
            for (; n < p.regions_size() && p.regions(n) == r; ++n) { if (int(p.deputies(n)) == w) k.duty[r] = true, k.duties.push_back(r); if (p.ready(n)) ready.push_back(p.deputies(n)); }
            if (!k.duty[r] && !ready.empty()) k.route[r] = ready[w % ready.size()];
          }
        }
      }
    }
    for (int w = 0; w < W; ++w) {
      Worker& k = ws[w];
      if (step % 100 == 0) { for (float& v : k.senders) v /= 2; k.heaviest /= 2; }
      if (!WINDOW && k.returned >= k.window) { if (k.full && !k.heard) k.window = std::min(2e6, k.window * (k.ever ? 1.25 : 2)); k.returned = 0; k.full = k.heard = k.cut = false; }
      if ((step + w) % 25 == 0) review(w);
      std::erase_if(k.fetches, [&](Fetch& f) {
        if (now < f.ready) return false;
        const double mb = bytes[f.region] / 1e6; Worker& o = ws[f.source];
        if (f.stage == 1) { k.state[f.region] = 2; for (Task& t : k.parked[f.region]) k.inbox.push_back(t); k.parked.erase(f.region); return true; }
        if (o.state[f.region] == 1) return false;
        o.send_free = std::max(o.send_free, now) + mb / 200; o.time += mb * 1e-3; o.busy += mb * 1e-3;
        const double c = mb * (LOAD + 1) * 1e-3;
        k.load_free = std::max(k.load_free, o.send_free + 0.015) + c; k.time += c; k.busy += c; copy_time += c + mb * 1e-3;
        f.ready = k.load_free; f.stage = 1; return false;
      });
      buy(w);
      while (k.time < now + DT) {
        if (!k.inbox.empty()) { const Task t = k.inbox.front(); k.inbox.pop_front(); advance(w, t, true); continue; }
        if (k.out + 17 * WEIGHT > k.window) { k.full = true; break; }
        if (k.cur.paths == 0) {
          if (!k.hand.empty()) k.cur = k.hand.front(), k.hand.pop_front();
          else if (int p = k.pass(); p < 4) k.cur = k.pieces[p].front(), k.pieces[p].pop_front(), k.left -= k.cur.paths;
          steal(w);
          if (k.cur.paths == 0) break;
        }
        --k.cur.paths; ++paths; ++k.started;
        const uint32_t at = s.starts[k.cur.tile * 256 + rng.below(256)];
        advance(w, {at + 1, at + 1 + s.words[at], uint16_t(w), 0, false}, false);
      }
      const double idle = std::max(0.0, now + DT - k.time); k.idle += idle; log_idle += idle; k.time += idle;
      k.idleness += (idle / DT - k.idleness) * DT / 0.1;
    }
    if (t95 == 0 && paths > 0.95 * all_paths) t95 = now;
    if (LOG && step % 500 == 499) {
      size_t most = 0, many = 0; for (Worker& k : ws) most = std::max(most, k.inbox.size()), many += k.inbox.size() * WEIGHT > 20000;
      printf("   %4.1f s: done %4.1f%% idle %2.0f%% hops %.2f copied %4.1f GB longest queue %6.0f long queues %zu duties %d\n", now, 100 * paths / all_paths, 100 * log_idle / W, (hops - log_hops) / (paths - log_paths), (copied - log_copied) / 1e9, most * WEIGHT, many, bal.plan().regions_size());
      log_idle = 0; log_hops = hops; log_paths = paths; log_copied = copied;
    }
  }
  double idle = 0, victims = 0, most = 0; for (int w = 0; w < W; ++w) idle += ws[w].idle, known[w] = ws[w].known, victims += ws[w].known.size(), most = std::max(most, ws[w].held);
  printf("%-10s %5.1f s (ideal %4.1f, preview %.1f, tail %.1f) idle %2.0f%% hops %.2f copied %3.0f GB (%.1f s) stolen %2.0f%% victims %.1f fullest %.0f MB bounces %.2f\n", name.c_str(), now, ideal, preview, now - t95, 100 * idle / W / now, hops / paths, copied / 1e9, copy_time / W, 100 * stolen / paths, victims / W, most / 1e6, bounces / paths);
  fflush(stdout);
}

int main(int argc, char** argv) {
  std::map<std::string, ShotData> shots;
  for (int i = 2; i < argc; ++i) if (!shots.contains(argv[i])) shots[argv[i]] = load(argv[1], argv[i]);
  const double total = std::accumulate(bytes.begin(), bytes.end(), 0.0); double run = 0;
  const int runs = env("RUNS", 1);
  for (size_t r = 0; r < R; ++r) { server.push_back(int((run + bytes[r] / 2) / total * W * runs) % W); run += bytes[r]; }
  askers.resize(R);
  for (int w = 0; w < W; ++w) { Worker& k = ws[w]; k.state.resize(R); k.visits.resize(R); k.fwd.resize(R); k.duty.resize(R); k.is_seen.resize(R); k.route = server; }
  for (size_t r = 0; r < R; ++r) ws[server[r]].state[r] = 3;
  HotRegionBalancer bal(R);
  for (int i = 2; i < argc; ++i) frame(shots[argv[i]], argv[i], bal);
}
