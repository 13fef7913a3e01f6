#include "cli/ops/etcd/gate.h"

#include <algorithm>
#include <thread>

#include "base/error.h"
#include "base/units.h"
#include "cli/ops/etcd/lobby.h"
#include "cli/ops/etcd/store_comparison.h"
#include "cli/ops/etcd/warden.h"
#include "cli/ops/port_blocks.h"

namespace ferry {
namespace {

using Clock = std::chrono::steady_clock;

constexpr auto kPollGap = 50ms;
constexpr auto kDraftPollGap = 10ms;
constexpr int kDraftTries = 3;  // Another process may take a spare port first.
constexpr auto kTrialTimeout = 60s;
constexpr auto kRetrialGap = 30s;
constexpr auto kWaitForRoom = 5s;
// etcd allocates a segment of its log, and the next, before it writes either.
constexpr uint64_t kNewLogBytes = 2 * 64 * kMegabyte;
// This is longer than a restart, and much shorter than the usual grace.
constexpr auto kOutOfSight = 2s;
constexpr const char* kHowToVouch =
    ". It cannot tell whether its disk is an old copy. If it is not, run this command once with "
    "--vouch";

void use_spare_ports(MemberSettings& settings) {
  settings.listen_peer = spare_address();
  while ((settings.listen_client = spare_address()).port == settings.listen_peer.port) continue;
}

class Gate {
 public:
  Gate(const MemberSettings& settings, Log& log)
      : settings_(settings), log_(log), folder_(settings.data_dir, settings.self.name) {}

  // Returns when etcd may be started, which is when the member is new, has lost no writes, or has
  // caught up. Its disk is then sealed.
  void pass() {
    wait_until_free(settings_.listen_peer);
    const std::optional<std::string> token =
        folder_.log_end().is_empty() ? folder_.permission_to_found() : std::nullopt;
    const bool founds = token && (is_first() ? propose(*token) : await_proposal());
    if (founds) {
      set_aside();
      folder_.adopt_draft();
    }
    folder_.end_permission_to_found();
    if (founds) return say("founding a new cluster");
    for (;;) {
      const LogEnd end = folder_.log_end();
      cluster_ = folder_.cluster();
      const Verdict verdict = end.is_empty() ? Verdict::kUnfit : try_disk(await_turn(end), end);
      if (verdict == Verdict::kFit) break;
      if (verdict == Verdict::kNotYet) continue;
      // Whatever stopped etcd may be temporary, like a full disk, and the others may need this log.
      // So the disk is tried again unless the member can rejoin in time.
      if (rejoin(end.is_empty() ? Clock::time_point::max() : Clock::now() + kRetrialGap)) break;
    }
    seal();
  }

 private:
  enum class Turn { kBehindQuorum, kNeededForQuorum, kNeededButUnproven };
  enum class Verdict { kFit, kUnfit, kNotYet };

  struct Sight {
    bool is_there() const { return runs || notice; }
    bool is_on_probation() const { return notice && notice->on_probation; }
    bool has_lost_its_log() const { return notice && notice->end.is_empty(); }

    bool runs = false;
    std::optional<Lobby::Notice> notice;
  };

  void say(const std::string& news) {
    if (news != last_said_)
      log_.write(LogEntry::of(LogEntry::Level::kInfo, "at the gate: {}", news));
    last_said_ = news;
  }

  void seal() const try { folder_.seal(); } catch (const std::runtime_error& error) {
    // The disk may be full. etcd starts all the same, because the others may need this log.
    log_.write(LogEntry::of(LogEntry::Level::kWarning, "cannot seal its disk: {}", error.what()));
  }

  bool others_serve() const { return cluster_served_by(settings_.others).has_value(); }

  const EtcdMember& first_other() const {
    return *std::ranges::min_element(settings_.others, {}, &EtcdMember::name);
  }
  bool is_first() const { return settings_.self.name < first_other().name; }

  // Each cluster has a token of its own, so that no disk of an earlier one at the same addresses
  // can take part in it. The member whose name comes first proposes the token, and starts once the
  // others have repeated it. Both functions return false if the other two serve without this
  // member.
  bool propose(const std::string& token) {
    const Lobby lobby(settings_, {.token = token});
    if (folder_.drafted_token() != token) draft_log(token);
    const auto agrees = [&](const EtcdMember& other) {
      return Lobby::ask(other).value_or(Lobby::Notice()).token == token;
    };
    for (const auto start = Clock::now(); !others_serve(); std::this_thread::sleep_for(kPollGap)) {
      const auto needed = Clock::now() - start < settings_.grace ? std::ssize(settings_.others) : 1;
      if (std::ranges::count_if(settings_.others, agrees) >= needed) return true;
      say("waiting for the others, which need --init too, to found a new cluster");
    }
    return false;
  }

  // The first may be killed once it has used up its mark, and then waits as any member with a log
  // does. So the others also start once its lobby lacks the token.
  bool await_proposal() {
    const EtcdMember& first = first_other();
    std::string token = folder_.drafted_token();
    std::optional<Lobby> lobby(std::in_place, settings_, Lobby::Notice{.token = token});
    for (;; std::this_thread::sleep_for(kPollGap)) {
      const std::optional<Lobby::Notice> theirs = Lobby::ask(first);
      if (!token.empty() && (theirs ? theirs->token.empty() : first.is_running())) return true;
      if (theirs && theirs->token != token) {
        token = theirs->token;
        draft_log(token);
        lobby.emplace(settings_, *theirs);
      }
      if (token.empty() && others_serve()) return false;
      say(fmt::format("waiting for {}, which needs --init too, to found a new cluster",
                      first.name));
    }
  }

  // A member that had used up its mark and had no log could not be told from one that has lost its
  // disk. So etcd writes the start of its log beforehand, at ports that no other member knows.
  void draft_log(const std::string& token) {
    int exit_code = 0;
    for (int tries = 0; tries < kDraftTries; ++tries) {
      MemberSettings drafting = settings_;
      drafting.data_dir = folder_.begin_draft();
      use_spare_ports(drafting);
      std::optional<TrialRun> run(std::in_place, drafting, drafting.listen_client, token);
      // The log begins with an entry for each member.
      const auto is_written = [&] { return folder_.draft_end().index >= kEtcdMembers; };
      while (!is_written() && !run->has_ended()) std::this_thread::sleep_for(kDraftPollGap);
      exit_code = run->exit_code();
      run.reset();
      if (is_written()) return folder_.finish_draft(token);
    }
    throw Error(std::max(exit_code, Failure::kExitCode),
                settings_.data_dir.string() + ": etcd cannot begin a log there");
  }

  // Asks etcd first and the lobby second, since a member announces its probation before its etcd
  // starts. A log of another cluster is as good as none.
  std::vector<Sight> look_at_others() const {
    std::vector<Sight> sights;
    for (const EtcdMember& other : settings_.others) {
      sights.push_back({other.is_running(), Lobby::ask(other)});
      std::optional<Lobby::Notice>& notice = sights.back().notice;
      if (notice && notice->cluster != 0 && notice->cluster != cluster_) notice = Lobby::Notice();
    }
    return sights;
  }

  // Members start in the order of their logs, the most up to date first, and the last only once the
  // other two serve. So the best log takes part in every election. Only a member whose seal shows
  // that it has lost no writes may stop waiting for the others, and not while it might elect one
  // that is on probation. A member that has lost its log may have had the best, so to one that is
  // not sealed it is no better than a silent one.
  Turn await_turn(LogEnd end) {
    const Lobby lobby(settings_, {end, false, cluster_});
    std::vector<Clock::time_point> heard(settings_.others.size(), Clock::now());
    std::optional<Clock::time_point> last_in_line_since;
    Clock::time_point probation_seen = Clock::now();
    for (;; std::this_thread::sleep_for(kPollGap)) {
      const std::vector<Sight> sights = look_at_others();
      const bool sees_probation = std::ranges::any_of(sights, &Sight::is_on_probation);
      if (sees_probation) probation_seen = Clock::now();
      const bool sealed = folder_.is_sealed(end);
      std::string holdup;
      const auto wait_for = [&](const std::string& what, Clock::time_point since) {
        if (Clock::now() - std::max(since, probation_seen) < settings_.grace) {
          holdup = what;
        } else if (!sealed) {
          holdup = what + kHowToVouch;
        }
      };
      size_t running = 0;
      for (size_t i = 0; i < heard.size(); ++i) {
        const EtcdMember& other = settings_.others[i];
        if (sights[i].runs || sights[i].is_on_probation()) {
          heard[i] = Clock::now();
          ++running;
        } else if (sights[i].has_lost_its_log() && (!sealed || sees_probation)) {
          heard[i] = Clock::now();
          holdup = other.name + ", which has no usable log" + (sealed ? "" : kHowToVouch);
        } else if (const std::optional<Lobby::Notice>& theirs = sights[i].notice) {
          heard[i] = Clock::now();
          if (std::tie(theirs->end, other.name) > std::tie(end, settings_.self.name)) {
            holdup = other.name + " to start first";
          }
        } else {
          wait_for(other.name + " to answer", heard[i]);
        }
      }
      if (running == heard.size()) {
        if (others_serve()) return Turn::kBehindQuorum;
        if (!last_in_line_since) last_in_line_since = Clock::now();
        wait_for("the others' election", *last_in_line_since);
      }
      if (holdup.empty()) return sealed ? Turn::kNeededForQuorum : Turn::kNeededButUnproven;
      say(fmt::format("its log ends at {} in term {}; waiting for {}", end.index, end.term,
                      holdup));
    }
  }

  // A member that may have lost writes is on probation: until it has caught up, it runs only while
  // both others answer. Otherwise the best log could drop out of the election after all. Its lobby
  // stays open, so that the others see it however long etcd takes to load. On any trial, etcd
  // answers no client but the gate.
  Verdict try_disk(Turn turn, LogEnd end) {
    if (turn == Turn::kBehindQuorum && is_of_another_history(end)) {
      say("its log is not of the cluster that the others serve in");
      return Verdict::kUnfit;
    }
    say(turn == Turn::kBehindQuorum ? "the others serve; trying its disk"
                                    : "its turn has come; trying its disk");
    const bool unproven = turn == Turn::kNeededButUnproven;
    std::optional<Lobby> lobby;
    if (unproven) lobby.emplace(settings_, Lobby::Notice{end, true, cluster_});
    EtcdMember self = settings_.self;
    self.client = spare_address();
    TrialRun trial(settings_, self.client);
    const Clock::time_point deadline = Clock::now() + kTrialTimeout;
    for (Clock::time_point all_seen = Clock::now(); !trial.has_ended() && Clock::now() < deadline;
         std::this_thread::sleep_for(kPollGap)) {
      const std::vector<Sight> sights = unproven ? look_at_others() : std::vector<Sight>();
      if (std::ranges::all_of(sights, &Sight::is_there)) all_seen = Clock::now();
      if (Clock::now() - all_seen > kOutOfSight ||
          std::ranges::any_of(sights, &Sight::has_lost_its_log))
        return Verdict::kNotYet;
      if (!self.is_running()) continue;
      const bool serves = turn != Turn::kNeededForQuorum && self.read_revision();
      if (is_of_another_cluster(self, serves)) {
        say("its data is of another cluster than --members; see the manual for how to restore one");
        return Verdict::kUnfit;
      }
      if (turn == Turn::kNeededForQuorum) return Verdict::kFit;
      if (!serves) continue;
      if (is_outvoted(self, settings_.others)) {
        say("its store differs from the one that the others agree on");
        return Verdict::kUnfit;
      }
      // Reading a damaged store can crash etcd.
      if (self.read_revision()) return Verdict::kFit;
    }
    if (trial.was_killed() || (unproven && self.is_running())) return Verdict::kNotYet;
    say("etcd cannot work from this disk");
    return Verdict::kUnfit;
  }

  bool is_of_another_history(LogEnd end) const {
    return cluster_served_by(settings_.others).value_or(cluster_) != cluster_ ||
           is_ahead_of(end, settings_.others);
  }

  // Until etcd serves, it may know only some of its members.
  bool is_of_another_cluster(const EtcdMember& self, bool serves) const {
    const std::vector<std::string> urls = self.known_peers();
    return (serves && urls.size() == 1) || std::ranges::any_of(urls, [&](const std::string& url) {
             return url != self.peer_url() &&
                    std::ranges::count(settings_.others, url, &EtcdMember::peer_url) == 0;
           });
  }

  // Joins under a new member id, which has cast no votes and acknowledged no writes. Returns false
  // if the others did not serve in time, or the disk has no room. Lack of room may be all that
  // stopped etcd, and the old data is good again once there is some.
  bool rejoin(Clock::time_point deadline) {
    const Lobby lobby(settings_, {});
    for (; Clock::now() < deadline; std::this_thread::sleep_for(kPollGap)) {
      if (!others_serve()) {
        say("it has no usable log; waiting for both other members to serve (on a new farm, run "
            "this command once with --init)");
        continue;
      }
      const uint64_t needed = kNewLogBytes + settings_.others.front().store_bytes();
      if (folder_.free_bytes() < needed) {
        say(fmt::format("waiting for room on its disk; a new copy of the data would need {}",
                        format_size(needed)));
        std::this_thread::sleep_for(kWaitForRoom);
        return false;
      }
      set_aside();
      try {
        make_room();
      } catch (const Failure& failure) {
        say(failure.what());
        continue;
      }
      say("joining as a new member");
      return true;
    }
    return false;
  }

  // Both other members must apply each change before the next step. A leader ignores a second
  // change of membership while the first is pending, and etcd may ask either of them for the list
  // of members.
  void make_room() const {
    const auto let_both_apply = [&] {
      for (const EtcdMember& other : settings_.others) other.read_revision();
    };
    settings_.others.front().remove_any_at(settings_.self.peer_url());
    let_both_apply();
    settings_.others.front().add_at(settings_.self.peer_url());
    let_both_apply();
  }

  void set_aside() {
    if (const auto aside = folder_.set_aside()) say("its old data is now in " + aside->string());
  }

  const MemberSettings& settings_;
  Log& log_;
  const MemberFolder folder_;
  uint64_t cluster_ = 0;  // The id in its log.
  std::string last_said_;
};

}  // namespace

void run_etcd_member(const MemberSettings& settings, Log& log) {
  FERRY_ASSERT(settings.others.size() == kEtcdMembers - 1);
  Watermark::sweep();
  Gate(settings, log).pass();
  const MemberFolder folder(settings.data_dir, settings.self.name);
  if (!folder.watermark().write(folder.log_end())) {
    log.write(LogEntry::of(LogEntry::Level::kWarning,
                           "cannot write to /dev/shm, so only its seal shows an old disk"));
  }
  MemberSettings etcd = settings;
  if (settings.secrets) {
    use_spare_ports(etcd);
  } else {
    // etcd refuses a request that names this host, so a page cannot go round the warden.
    etcd.listen_client = spare_address(own_loopback_host());
  }
  const Warden warden(etcd);
  become_etcd(etcd);
}

}  // namespace ferry
