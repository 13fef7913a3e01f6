#include "coordinator/membership/cut_finder.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace ferry {
namespace {

constexpr size_t kMostAccusers = 8;
constexpr size_t kFarEndsNamed = 4;

// One that lags may be up too, if the farm cannot spare it.
bool must_be_reached(const Member& member) {
  return member.is_up() && !member.has(pb::WorkerInfo::CUT);
}

}  // namespace

void CutFinder::hear(Member& member, const pb::Heartbeat& heartbeat) {
  std::erase_if(member.unreachable, [&](const auto& entry) {
    return std::ranges::count(heartbeat.unreachable(), entry.first) == 0;
  });
  for (const uint32_t peer : heartbeat.unreachable()) {
    if (peer < members_.size() && peer != member.number())
      member.unreachable.try_emplace(static_cast<WorkerNumber>(peer), runtime_.now());
  }
  if (!member.quarantine) return;
  for (auto& [accuser, is_reached] : member.quarantine->accusers)
    is_reached = std::ranges::count(heartbeat.reached(), accuser) > 0;
}

bool CutFinder::are_housemates(WorkerNumber a, WorkerNumber b) const {
  return members_[a].machine == members_[b].machine &&
         members_[a].record.domain() == members_[b].record.domain();
}

bool CutFinder::is_heard(const Member& member) const {
  return runtime_.now() - member.last_heard < kLeastSilence / 2;
}

// The workers in service that keep this one in quarantine.
CutFinder::Workers CutFinder::unreached_by(const Member& member) const {
  Workers peers;
  for (const auto& entry : member.unreachable) peers.insert(entry.first);
  for (const auto& [accuser, is_reached] : member.quarantine->accusers) {
    if (!is_reached) peers.insert(accuser);
  }
  std::erase_if(peers, [&](WorkerNumber peer) { return !must_be_reached(members_[peer]); });
  return peers;
}

// Ends the quarantines that have no more ground. Returns the links that keep up the others.
CutFinder::Links CutFinder::review_quarantines() {
  Links kept_out;
  for (Member& member : members_) {
    if (!member.has(pb::WorkerInfo::CUT)) continue;
    const Workers peers = unreached_by(member);
    if (peers.empty() && runtime_.now() - member.quarantine->since >= kQuarantineTime)
      member.quarantine.reset();
    if (!is_heard(member)) continue;
    for (const WorkerNumber peer : peers) {
      kept_out[peer].insert(member.number());
      // The fault may be the peer's, if its link drops large packets and its plans are all small.
      if (member.unreachable.contains(peer)) members_[peer].link_is_suspect = true;
    }
  }
  return kept_out;
}

// Returns those between workers in service, or none if all are younger than `patience`. A link that
// only lags may seem broken too, so that question is settled first.
CutFinder::Links CutFinder::find_broken_links(Duration patience) const {
  const auto counts = [&](const Member& member) {
    return must_be_reached(member) && is_heard(member) && !lags_.is_trying_the_link_of(member);
  };
  Links broken;
  bool has_lasted = false;
  for (const Member& member : members_) {
    for (const auto& [peer, since] : member.unreachable) {
      if (!counts(member) || !counts(members_[peer])) continue;
      broken[member.number()].insert(peer);
      broken[peer].insert(member.number());
      has_lasted |= runtime_.now() - std::max(since, members_[peer].last_restart) >= patience;
    }
  }
  if (!has_lasted) broken.clear();
  return broken;
}

// The worker's machine, or the worker alone if the machine has a cut within it.
CutFinder::Suspect CutFinder::suspect_around(WorkerNumber worker, const Links& broken,
                                             const Links& kept_out) const {
  const auto is_a_housemate = std::bind_front(&CutFinder::are_housemates, this, worker);
  const bool is_alone = std::ranges::any_of(broken, [&](const auto& entry) {
    return is_a_housemate(entry.first) && std::ranges::any_of(entry.second, is_a_housemate);
  });
  Suspect suspect{.workers = {worker}};
  for (const Member& member : members_) {
    if (!is_alone && must_be_reached(member) && is_a_housemate(member.number()))
      suspect.workers.insert(member.number());
  }
  const auto add_accusers = [&](const Links& links) {
    for (const auto& [end, peers] : links) {
      if (!suspect.workers.contains(end)) continue;
      for (const WorkerNumber peer : peers) {
        const auto stands_for_it = std::bind_front(&CutFinder::are_housemates, this, peer);
        if (is_a_housemate(peer) || std::ranges::none_of(suspect.accusers, stands_for_it))
          suspect.accusers.insert(peer);
      }
    }
    return suspect.accusers.size();
  };
  suspect.live_cuts = add_accusers(broken);
  suspect.cuts = add_accusers(kept_out);
  return suspect;
}

// Counts, up to two, the domains that could write if some workers went out and others came in.
size_t CutFinder::count_domains(const Workers& without, const Workers& with) const {
  std::set<std::string_view> domains;
  bool has_a_writer = false;
  for (const Member& member : members_) {
    const bool is_in = must_be_reached(member)
                           ? !without.contains(member.number())
                           : with.contains(member.number()) && !member.disk_hangs;
    if (!is_in || member.cannot_write) continue;
    has_a_writer = true;
    if (!member.record.draining()) domains.insert(member.record.domain());
    if (domains.size() == 2) break;
  }
  // Workers that are draining take data only if the farm has no others.
  return std::max<size_t>(domains.size(), has_a_writer ? 1 : 0);
}

// The farm needs two domains to take new work, and may have changed since an end was chosen.
bool CutFinder::change_places(const Links& kept_out) {
  if (kept_out.empty()) return false;
  const size_t domains = count_domains({});
  if (domains == 2) return false;
  for (const auto& [worker, all] : kept_out) {
    const Suspect suspect{.workers = {worker}, .accusers = all};
    // One that has just gone out has yet to find out whom else it cannot reach. And of workers that
    // have lately failed to reach each other, only one would stay.
    Workers others;
    for (const WorkerNumber one : all) {
      const Quarantine& verdict = *members_[one].quarantine;
      const Duration age = runtime_.now() - verdict.since;
      const auto is_among_them = [&](const auto& entry) {
        return !entry.second && suspect.accusers.contains(entry.first);
      };
      if (age >= kQuarantineTime && unreached_by(members_[one]).size() == 1 &&
          (age >= kRecoveryTime || std::ranges::none_of(verdict.accusers, is_among_them)))
        others.insert(one);
    }
    if (count_domains(suspect.workers, others) <= domains) continue;
    quarantine(suspect, {});
    for (const WorkerNumber other : others) members_[other].quarantine.reset();
    return true;
  }
  return false;
}

void CutFinder::review(Duration allowance) {
  const Links kept_out = review_quarantines();
  if (change_places(kept_out)) return;
  const Links broken = find_broken_links(kBlameWindow + allowance);
  std::vector<Suspect> suspects;
  Workers considered;
  for (const auto& entry : broken) {
    if (considered.contains(entry.first)) continue;
    const Suspect& suspect = suspects.emplace_back(suspect_around(entry.first, broken, kept_out));
    considered.insert(suspect.workers.begin(), suspect.workers.end());
  }
  if (suspects.empty()) return;
  const size_t most_cuts = std::ranges::max_element(suspects, {}, &Suspect::cuts)->cuts;
  std::erase_if(suspects, [&](const Suspect& suspect) { return suspect.cuts < most_cuts; });
  // Any of these will do, so the farm loses the one that it needs least. A link that is very slow
  // seems broken, and its own machine has most waits. Last comes whether a machine is only accused,
  // since a worker that reports a cut is at least able to notice one.
  const auto fitness = [&](const Suspect& suspect) {
    const bool is_only_accused = std::ranges::all_of(
        suspect.workers, [&](WorkerNumber one) { return members_[one].unreachable.empty(); });
    const Member& first = members_[*suspect.workers.begin()];
    return std::tuple(count_domains(suspect.workers), first.lags(), lags_.link_wait_of(first),
                      suspect.live_cuts, -std::ssize(suspect.workers), is_only_accused);
  };
  quarantine(*std::ranges::max_element(suspects, {}, fitness), broken);
}

std::string CutFinder::describe(const Suspect& suspect) const {
  const Member& own = members_[*suspect.workers.begin()];
  std::set<std::string> names;
  bool is_within_a_host = false;
  for (const WorkerNumber accuser : suspect.accusers)
    is_within_a_host |= members_[accuser].machine == own.machine;
  for (const WorkerNumber accuser : suspect.accusers) {
    const Member& far_end = members_[accuser];
    if (names.size() < kFarEndsNamed)
      names.insert(is_within_a_host ? far_end.record.name() : far_end.machine);
  }
  return fmt::format("{} and {}{} cannot reach each other",
                     is_within_a_host ? "it" : "its machine " + own.machine, fmt::join(names, ", "),
                     suspect.accusers.size() > kFarEndsNamed ? " and others" : "");
}

void CutFinder::quarantine(const Suspect& suspect, const Links& broken) {
  const Quarantine verdict(pb::WorkerInfo::CUT, describe(suspect), runtime_.now());
  for (const WorkerNumber worker : suspect.workers) {
    Member& member = members_[worker];
    runtime_.warn("worker {} is put in quarantine: {}", LogField("worker", member.record.name()),
                  verdict.why);
    std::map<WorkerNumber, bool>& accusers = member.quarantine.emplace(verdict).accusers;
    const auto add = [&](const Workers& peers, size_t most) {
      for (const WorkerNumber peer : peers) {
        if (accusers.size() < most) accusers[peer] = false;
      }
    };
    // Its own broken links come first, in case the fault is not its whole machine's.
    if (broken.contains(worker)) add(broken.at(worker), kMostAccusers / 2);
    add(suspect.accusers, kMostAccusers);
  }
}

bool CutFinder::is_cut_from(const Member& member, WorkerNumber other) const {
  return std::ranges::any_of(unreached_by(member), [&](WorkerNumber peer) {
    return are_housemates(peer, member.number()) ? peer == other : are_housemates(peer, other);
  });
}

bool CutFinder::has_an_heir(const Member& member) const {
  return std::ranges::any_of(members_, [&](const Member& other) {
    return other.can_inherit() && !other.quarantine && !is_cut_from(member, other.number());
  });
}

// Most heirs can fetch what they lack, and a worker that may take no copies loses its tiles too. So
// that is left until a handover has taken a while.
void CutFinder::review_heirs() {
  for (Member& member : members_) member.is_no_heir = false;
  for (const Member& member : members_) {
    if (!member.has(pb::WorkerInfo::CUT) ||
        member.quarantine->time_recalled(runtime_.now()) < kReportingTime)
      continue;
    for (Member& other : members_) other.is_no_heir |= is_cut_from(member, other.number());
  }
  const auto is_an_heir = [](const Member& one) {
    return one.can_inherit() && !one.quarantine && !one.is_no_heir;
  };
  if (std::ranges::any_of(members_, is_an_heir)) return;
  for (Member& member : members_) member.is_no_heir = false;
}

}  // namespace ferry
