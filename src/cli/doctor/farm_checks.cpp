#include "cli/doctor/farm_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <thread>

#include "base/units.h"
#include "cli/ops/etcd/member.h"
#include "protocol/api/farm_report.h"
#include "protocol/terms.h"

namespace ferry {
namespace {

// This is more than any delay to the heartbeat of a worker that is up.
constexpr double kMaxClockOffset = 5;
constexpr uint64_t kLowDisk = kGigabyte;
constexpr size_t kMaxListedNames = 8;
constexpr std::chrono::seconds kSettlingTime{2};
constexpr std::chrono::milliseconds kVisitGap{100};

double unix_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

// Returns the names of the workers that match, or an empty text.
template <typename Predicate>
std::string names_of(const pb::FarmInfo& farm, Predicate matches) {
  std::vector<std::string> names;
  for (const pb::WorkerInfo& worker : farm.workers()) {
    if (matches(worker)) names.push_back(worker.name());
  }
  const size_t rest = names.size() - std::min(names.size(), kMaxListedNames);
  names.resize(names.size() - rest);
  return fmt::format("{}{}", fmt::join(names, ", "),
                     rest > 0 ? fmt::format(" and {} more", rest) : "");
}

void check_coordinators(const std::vector<Visit>& visits, const pb::CoordinatorInfo* leader,
                        Findings& findings) {
  const auto answering =
      std::ranges::count_if(visits, [](const Visit& visit) { return visit.info.has_value(); });
  for (const Visit& visit : visits) {
    if (!visit.info)
      findings.warning("coordinators", visit.error, "Start it, or see why in its log");
  }
  const auto is_refused = [](const Visit& visit) {
    return visit.info && !std::ranges::all_of(visit.info->etcd(), &std::string::empty,
                                              &pb::EtcdMemberInfo::refusal);
  };
  if (leader == nullptr && std::ranges::any_of(visits, is_refused)) {
    findings.problem("coordinators", "none leads", "None can, while etcd refuses them");
  } else if (leader == nullptr) {
    findings.problem("coordinators", answering == 0 ? "none answers" : "none leads",
                     answering == 0 ? "Check the farm's address, and start them"
                                    : "An election takes seconds, and two etcd members: try again");
  } else if (answering == 1) {
    findings.problem("coordinators", leader->name() + " leads, and no standby answers",
                     "Run a second on another machine, and list it for workers and clients");
  } else {
    findings.fine("coordinators", fmt::format("{} leads in term {}, with {} standing by",
                                              leader->name(), leader->term(), answering - 1));
  }
}

// Empty if it reaches none.
std::string cluster_of(const pb::CoordinatorInfo& coordinator) {
  for (const pb::EtcdMemberInfo& member : coordinator.etcd()) {
    if (member.up() && !member.cluster().empty()) return member.cluster();
  }
  return {};
}

// Returns true if some member turns this coordinator away.
bool check_refusals(const pb::CoordinatorInfo& coordinator, Findings& findings) {
  std::map<std::string, std::vector<std::string>> urls;  // By the refusal.
  for (const pb::EtcdMemberInfo& member : coordinator.etcd()) {
    if (!member.refusal().empty()) urls[member.refusal()].push_back(member.url());
  }
  for (const auto& [refusal, members] : urls) {
    findings.problem("etcd",
                     fmt::format("{} is refused at {}: {}", coordinator.name(),
                                 fmt::join(members, ", "), refusal),
                     "Mend that, and restart what you changed. See \"With the studio's own etcd\" "
                     "in docs/operations.md");
  }
  return !urls.empty();
}

// A coordinator may answer, and still be of no use once it has to lead.
void check_fitness(const pb::CoordinatorInfo& coordinator, const pb::CoordinatorInfo& leader,
                   Findings& findings) {
  const auto problem = [&](const std::string& what, const char* advice) {
    findings.problem("coordinators", coordinator.name() + " " + what, advice);
  };
  if (&coordinator != &leader && !check_refusals(coordinator, findings) &&
      std::ranges::none_of(coordinator.etcd(), &pb::EtcdMemberInfo::up))
    problem("reaches no etcd member, so it could not lead", "Check its --etcd, and the firewalls");
  if (std::cmp_less(coordinator.etcd_size(), kEtcdMembers)) {
    problem(fmt::format("knows only {} etcd member(s)", coordinator.etcd_size()),
            "List all the members in its --etcd, and restart it");
  }
  const std::string cluster = cluster_of(coordinator);
  if (!cluster.empty() && !cluster_of(leader).empty() && cluster != cluster_of(leader)) {
    problem(
        fmt::format("uses another etcd cluster than {}, and so is of another farm", leader.name()),
        "Give every coordinator the --etcd of this farm, and restart those that had another");
  }
  for (const std::string& trouble : coordinator.port_troubles())
    problem(trouble, "Open that port to every node, and check its --advertise");
  if (!coordinator.store_trouble().empty()) {
    findings.problem(
        "store",
        fmt::format("{} cannot use it: {}", coordinator.name(), coordinator.store_trouble()),
        "Every coordinator and worker needs its mount, or its keys. See docs/store.md");
  }
  if (!coordinator.holdup().empty())
    problem("turns every command away: " + coordinator.holdup(),
            "Forget only those that have left for good");
  if (coordinator.key_fingerprint() != leader.key_fingerprint()) {
    problem("has another farm.key than the leader",
            "Give every node the same one, and restart those that had another");
  }
  if (!coordinator.tokens_trouble().empty()) {
    problem("cannot read its tokens: " + coordinator.tokens_trouble(),
            "Mend the file. Until then no change to it counts, not even a revocation");
  }
}

bool have_other_tokens(const pb::CoordinatorInfo& one, const pb::CoordinatorInfo& other) {
  return !one.tokens_fingerprint().empty() && !other.tokens_fingerprint().empty() &&
         one.tokens_fingerprint() != other.tokens_fingerprint();
}

// A copy of a store has the marker too, but not what the leader goes on writing.
bool find_other_probes(const pb::CoordinatorInfo& one, const pb::CoordinatorInfo& other) {
  return !one.store_probe().empty() && !other.store_probe().empty() &&
         one.store_probe() != other.store_probe();
}

// An election must change nothing but who leads. A coordinator of an earlier release states none of
// these.
void check_agreement(const pb::CoordinatorInfo& standby, const pb::CoordinatorInfo& leader,
                     Findings& findings) {
  if (have_other_tokens(standby, leader)) {
    findings.problem("coordinators",
                     fmt::format("{} has other tokens than {}, so one of them turns somebody away",
                                 standby.name(), leader.name()),
                     "Copy the latest `tokens` to every coordinator");
  }
  const std::string& store = leader.farm().store().location();
  if (!standby.store().empty() && !store.empty() && standby.store() != store) {
    findings.problem("coordinators",
                     fmt::format("{} has the --store {}, and the farm's is {}", standby.name(),
                                 standby.store(), store),
                     "Give every coordinator the same, and restart those that had another");
  } else if (find_other_probes(standby, leader)) {
    findings.problem(
        "store",
        fmt::format("{} and {} have different copies of it", standby.name(), leader.name()),
        "Give every node the same mount or AWS_ENDPOINT_URL, and restart those that had another");
  }
  if (standby.copies() != 0 && leader.copies() != 0 && standby.copies() != leader.copies()) {
    findings.warning("coordinators",
                     fmt::format("{} has --copies {}, and {} has {}", standby.name(),
                                 standby.copies(), leader.name(), leader.copies()),
                     "Give every coordinator the same, or an election changes how many are kept");
  }
}

void check_outputs(const pb::CoordinatorInfo& coordinator, const pb::FarmInfo& farm,
                   Findings& findings) {
  if (coordinator.outputs().empty() || coordinator.outputs() == farm.outputs()) return;
  findings.problem(
      "coordinators",
      fmt::format("{} has the --outputs {}, and the farm's are {}", coordinator.name(),
                  coordinator.outputs(), farm.outputs().empty() ? "none" : farm.outputs()),
      "Give every coordinator the same, and restart those that had another. The farm "
      "moves its outputs once the leader and a second that runs have the new place");
}

void check_etcd(const pb::CoordinatorInfo& witness, Findings& findings) {
  const auto up = std::ranges::count_if(witness.etcd(), &pb::EtcdMemberInfo::up);
  const bool is_refused = check_refusals(witness, findings);
  if (up == 0 && !is_refused) {
    return findings.problem(
        "etcd", fmt::format("no member serves {}, so there is no quorum", witness.name()),
        "Start the members again with their usual commands. Their logs say what each waits for");
  }
  for (const pb::EtcdMemberInfo& member : witness.etcd()) {
    if (member.up() || !member.refusal().empty()) continue;
    findings.problem(
        "etcd",
        fmt::format("the member at {} is down, and the farm can spare no other", member.url()),
        "Start it again with its usual command, never with --init");
  }
  if (up == witness.etcd_size() && !is_refused)
    findings.fine("etcd", fmt::format("all {} members serve", up));
}

template <typename Predicate>
size_t count_domains(const pb::FarmInfo& farm, Predicate matches) {
  std::set<std::string> domains;
  for (const pb::WorkerInfo& worker : farm.workers()) {
    if (matches(worker)) domains.insert(worker.domain());
  }
  return domains.size();
}

void check_workers(const pb::FarmInfo& farm, Findings& findings) {
  using Worker = pb::WorkerInfo;
  const auto up = std::ranges::count_if(farm.workers(), &Worker::up);
  const auto can_write = [](const Worker& worker) { return worker.up() && !worker.cannot_write(); };
  const auto writers = std::ranges::count_if(farm.workers(), can_write);
  const std::string summary =
      fmt::format("{} of {} are up, and {} can write", up, farm.workers_size(), writers);
  if (farm.has_store() && writers == 0) {
    findings.warning("workers", summary + ", so jobs wait", "Start workers, or free their disks");
  } else if (!farm.has_store() && writers < std::clamp(farm.workers_size(), 1, 2)) {
    findings.problem("workers", summary + ", so new jobs are refused",
                     "Start workers, or free their disks");
  } else if (!farm.has_store() && count_domains(farm, can_write) == 1 &&
             count_domains(farm, [](const Worker&) { return true; }) > 1) {
    findings.problem("workers", summary + ", all in one failure domain, so new jobs are refused",
                     "Start one in another, or `ferry forget` those that have left for good");
  } else if (!farm.room().lack().empty()) {
    findings.problem("workers", summary + ", but new jobs are refused: " + farm.room().lack(),
                     "Until then one failure could take every copy of some data");
  } else {
    findings.fine("workers", summary);
  }
  const auto warn_of = [&](const char* what, const char* advice, auto matches) {
    if (const std::string names = names_of(farm, matches); !names.empty())
      findings.warning("workers", fmt::format("{}: {}", what, names), advice);
  };
  warn_of("down", "Start them again, or `ferry forget` those that have left for good",
          [](const Worker& worker) { return !worker.up() && worker.trouble().empty(); });
  warn_of("cut off from their peers",
          "Every worker must reach every other: check firewalls and --advertise",
          [](const Worker& worker) {
            return !worker.up() && !worker.trouble().empty() && !worker.disk_hangs() &&
                   worker.quarantine() == Worker::NONE;
          });
  warn_of("reaching no gateway", "Open the coordinators' gateway-port to them",
          [](const Worker& worker) { return worker.reaches_no_gateway(); });
  warn_of("disk hangs",
          "Look at the kernel's log there. The worker rejoins by itself when its disk answers",
          [](const Worker& worker) { return worker.disk_hangs(); });
  warn_of("disk very slow to answer",
          "Look for a load on their disks, or on storage that they share",
          [](const Worker& worker) {
            return worker.up() && worker.disk_wait_s() >= kLeastDiskTimeout.count();
          });
  warn_of(
      "slow", "Look for another load on their machines, or a bad link, or lower their --threads",
      [](const Worker& worker) { return worker.slow() && worker.quarantine() == Worker::NONE; });
  warn_of("disk full or failing",
          "Free it or replace it; an empty --data-dir fills again by itself",
          [](const Worker& worker) { return worker.up() && worker.cannot_write(); });
  warn_of("under 1 GB of disk left", "Remove scenes, or add workers", [](const Worker& worker) {
    return worker.up() && !worker.cannot_write() && worker.free_bytes() < kLowDisk;
  });
}

const char* remedy_for(pb::WorkerInfo::Quarantine cause) {
  switch (cause) {
    case pb::WorkerInfo::SLOW_LINK:
      return "Check that machine's network port, and what else uses it";
    case pb::WorkerInfo::SLOW_DISK: return "Check that disk, and what else uses it";
    default: return "Every worker must reach every other: check firewalls, routes and --advertise";
  }
}

// The workers that share a fault have the same words for it.
void check_quarantines(const pb::FarmInfo& farm, Findings& findings) {
  std::map<std::string, pb::WorkerInfo::Quarantine> faults;
  for (const pb::WorkerInfo& worker : farm.workers()) {
    if (worker.quarantine() != pb::WorkerInfo::NONE) faults[worker.trouble()] = worker.quarantine();
  }
  for (const auto& fault : faults) {
    const auto has_it = [&](const pb::WorkerInfo& one) { return one.trouble() == fault.first; };
    findings.warning(
        "workers", fmt::format("in quarantine: {} ({})", names_of(farm, has_it), fault.first),
        fmt::format("{}. They rejoin by themselves once it is mended", remedy_for(fault.second)));
  }
}

void check_twins(const pb::CoordinatorInfo& leader, Findings& findings) {
  for (const pb::RefusedWorker& twin : leader.logbook().refused_workers()) {
    const auto has_joined = [&](const pb::WorkerInfo& member) {
      return member.address() == twin.address() && member.up();
    };
    if (twin.address().empty() || std::ranges::any_of(leader.farm().workers(), has_joined))
      continue;
    findings.warning("workers",
                     fmt::format("a second {} was refused: {}", twin.name(), twin.reason()),
                     "Give each worker its own --name, which by default is its host name");
  }
}

// Two copies never share a failure domain, so a domain that has most of the workers cannot use all
// their disks.
void check_domains(const pb::FarmInfo& farm, Findings& findings) {
  std::map<std::string, size_t> sizes;
  size_t up = 0;
  for (const pb::WorkerInfo& worker : farm.workers()) {
    if (!worker.up()) continue;
    ++sizes[worker.domain()];
    ++up;
  }
  if (up == 0) return;
  const auto& [largest, size] =
      *std::ranges::max_element(sizes, {}, [](const auto& entry) { return entry.second; });
  if (sizes.size() == 1) {
    findings.warning(
        "domains",
        fmt::format("all workers are in '{}', and every copy could fail with it", largest),
        "Run workers on a second machine or rack, under another --domain");
  } else if (3 * size > 2 * up) {
    findings.warning(
        "domains",
        fmt::format("'{}' has {} of {} workers, so the few others hold a copy of everything",
                    largest, size, up),
        "Even out the --domain labels");
  } else {
    findings.fine("domains", fmt::format("{} failure domains", sizes.size()));
  }
}

// Such jobs have ended, and stay until their room is wanted. So they are a problem only for the
// time that they were promised, and are then a warning.
void report_jobs(const pb::FarmInfo& farm, const char* subject, const char* what,
                 const char* advice, bool (*matches)(const pb::JobInfo&), Findings& findings) {
  std::vector<const pb::JobInfo*> jobs;
  for (const pb::JobInfo& job : farm.jobs()) {
    if (matches(job)) jobs.push_back(&job);
  }
  if (jobs.empty()) return;
  const std::string text = fmt::format("{} {}, the last of job {}: {}", jobs.size(), what,
                                       jobs.back()->job(), jobs.back()->reason());
  if (std::ranges::any_of(jobs, [](const pb::JobInfo* job) { return job->kept_seconds() > 0; }))
    return findings.problem(subject, text, advice);
  findings.warning(subject, text, advice);
}

void check_copies_of_images(const pb::FarmInfo& farm, Findings& findings) {
  const auto count = std::ranges::count_if(farm.jobs(), lacks_copies);
  if (count == 0) return;
  const pb::JobInfo& worst = *std::ranges::min_element(farm.jobs(), {}, [](const pb::JobInfo& job) {
    return std::pair(!lacks_copies(job), job.copies());
  });
  findings.warning("copies",
                   fmt::format("{} image(s) are short of them; in job {}, {}", count, worst.job(),
                               describe_copies(worst)),
                   "They are copied by themselves, if a worker in another domain has room");
}

void check_copies(const pb::FarmInfo& farm, Findings& findings) {
  const size_t before = findings.all().size();
  for (const pb::SceneInfo& scene : farm.scenes()) {
    const std::string name = scene.name().empty() ? scene.id() : scene.name();
    if (!scene.unreadable().empty()) {
      if (!scene.names().empty())
        findings.warning("copies", name + " is from another version of Ferry",
                         "Push it again, or remove it");
    } else if (!scene.was_held()) {
      findings.warning("copies", name + " has not all arrived",
                       "If nobody is pushing it, push it again or remove it");
    } else if (scene.lost_regions() > 0) {
      findings.problem(
          "copies", fmt::format("{} regions of {} have none", scene.lost_regions(), name),
          "Its jobs wait. Bring back the workers that are down, or push the scene again");
    } else if (!scene.stored() && (scene.regions_short_of_copies() > 0 || scene.copies() < 2)) {
      findings.warning("copies", fmt::format("some regions of {} have only one", name),
                       "They are copied by themselves, if a worker in another domain has room");
    }
  }
  report_jobs(
      farm, "copies", "finished image(s) cannot be fetched", "Submit those frames again",
      [](const pb::JobInfo& job) {
        return job.state() == pb::JobInfo::DONE && !job.unfetchable().empty();
      },
      findings);
  report_jobs(
      farm, "copies", "finished image(s) cannot be fetched for now", "Give them what they lack",
      [](const pb::JobInfo& job) {
        return job.state() == pb::JobInfo::DONE && job.unfetchable().empty() &&
               !job.reason().empty();
      },
      findings);
  check_copies_of_images(farm, findings);
  if (findings.all().size() > before) return;
  const char* enough = farm.has_store() ? "enough" : "two";
  const auto uncounted = std::ranges::count_if(farm.jobs(), &pb::JobInfo::counting_copies);
  findings.fine(
      "copies",
      uncounted == 0
          ? fmt::format("{} of everything, in {} scene(s)", enough, farm.scenes_size())
          : fmt::format("{} of each scene; {} image(s) are yet to be counted", enough, uncounted));
}

void check_store(const pb::StoreInfo& store, const std::vector<Visit>& visits, Findings& findings) {
  const auto lacks_it = [](const Visit& visit) {
    return visit.info && !visit.info->store_trouble().empty();
  };
  if (store.trouble().empty() && std::ranges::any_of(visits, lacks_it)) return;
  if (store.trouble().empty())
    return findings.fine(
        "store", fmt::format("{} has {}", store.location(), format_size(store.blob_bytes())));
  findings.problem("store", fmt::format("{}: {}", store.location(), store.trouble()),
                   "Pushes, and the ends of jobs, wait for it. See docs/store.md");
}

void check_jobs(const pb::FarmInfo& farm, Findings& findings) {
  report_jobs(
      farm, "jobs", "frame(s) have failed", "Submit them again",
      [](const pb::JobInfo& job) { return job.state() == pb::JobInfo::FAILED && !job.bad_input(); },
      findings);
  for (const pb::JobInfo& job : farm.jobs()) {
    if (job.state() == pb::JobInfo::PAUSED && !job.paused_by_request()) {
      findings.problem("jobs", fmt::format("job {} is paused: {}", job.job(), job.reason()),
                       "Give it what it lacks, or cancel it");
    }
    if (!job.stalled()) continue;
    findings.problem("jobs", fmt::format("job {} is stalled: {}", job.job(), job.reason()),
                     "It goes on trying. Read the logs of the workers, or cancel it");
  }
}

void check_room(const pb::RoomInfo& room, Findings& findings) {
  const auto is_tight = [](uint64_t taken, uint64_t most) { return taken > most / 10 * 9; };
  const uint64_t bytes = room.image_bytes() + room.shot_bytes();
  const std::string what =
      fmt::format("{} of {} unfinished jobs, {} of {} in all, and {} of {} of images and shots",
                  room.unfinished_jobs(), room.most_unfinished_jobs(), room.jobs(),
                  room.most_jobs(), format_size(bytes), format_size(room.most_image_bytes()));
  if (is_tight(room.unfinished_jobs(), room.most_unfinished_jobs())) {
    findings.warning("room", what, "Submits will be refused: cancel jobs, or add workers");
  } else if (is_tight(room.jobs(), room.most_jobs()) || is_tight(bytes, room.most_image_bytes())) {
    findings.warning("room", what,
                     "Submits may be refused: keep images for less time, or allow more; see `ferry "
                     "coordinator --help`");
  } else {
    findings.fine("room", what);
  }
}

void check_versions(const std::vector<Visit>& visits, const pb::CoordinatorInfo& leader,
                    Findings& findings) {
  const size_t before = findings.all().size();
  for (const Visit& visit : visits) {
    if (!visit.info || visit.info->kernel() == leader.farm_kernel()) continue;
    findings.problem("versions",
                     fmt::format("{} has the kernel {:016x}, and the farm {:016x}",
                                 visit.info->name(), visit.info->kernel(), leader.farm_kernel()),
                     "If it is elected on an idle farm, it will refuse every worker. Finish the "
                     "upgrade, as docs/operations.md says");
  }
  for (const pb::RefusedWorker& worker : leader.logbook().refused_workers()) {
    if (!worker.address().empty()) continue;
    const auto has_joined = [&](const pb::WorkerInfo& member) {
      return member.name() == worker.name() && member.up();
    };
    if (std::ranges::any_of(leader.farm().workers(), has_joined)) continue;
    findings.warning(
        "versions", fmt::format("worker {} was refused: {}", worker.name(), worker.reason()),
        "Compare `ferry doctor` there and here. If the versions agree, suspect its CPU");
  }
  if (findings.all().size() == before)
    findings.fine("versions",
                  fmt::format("every node has the kernel {:016x}", leader.farm_kernel()));
}

void check_clocks(const std::vector<Visit>& visits, const pb::FarmInfo& farm, Findings& findings) {
  constexpr const char* kAdvice =
      "Run NTP. No image depends on clocks, but logs, jobs' times and certificates do";
  const size_t before = findings.all().size();
  for (const Visit& visit : visits) {
    if (std::abs(visit.clock_offset) <= kMaxClockOffset) continue;
    findings.warning(
        "clocks",
        fmt::format("{} differs from this machine by {:+.0f} s", visit.url, visit.clock_offset),
        kAdvice);
  }
  const std::string astray = names_of(farm, [](const pb::WorkerInfo& worker) {
    return worker.up() && std::abs(worker.clock_offset()) > kMaxClockOffset;
  });
  if (!astray.empty())
    findings.warning("clocks", "these differ from the leader: " + astray, kAdvice);
  if (findings.all().size() == before)
    findings.fine("clocks", fmt::format("all agree within {} s", kMaxClockOffset));
}

Visit visit_once(FarmClient& client, const std::string& url) {
  pb::ApiRequest request;
  request.mutable_coordinator();
  const double asked = unix_seconds();
  const pb::ApiResponse response = client.ask_once(request);
  Visit visit{url, {}, response.message()};
  if (response.status() == pb::ApiResponse::UNAVAILABLE) return visit;
  visit.info = FarmClient::accepted(response).coordinator();
  const double theirs = visit.info->unix_seconds();
  visit.clock_offset = theirs - std::min(std::max(theirs, asked), unix_seconds());
  return visit;
}

// While its tokens are being copied, a coordinator turns requests away or cannot read the file.
Visit visit_until_settled(const FarmAddress& one) {
  FarmClient client({.farm = one});
  const auto deadline = FarmClient::Clock::now() + kSettlingTime;
  for (;; std::this_thread::sleep_for(kVisitGap)) {
    Visit visit = visit_once(client, one.coordinators.front());
    const bool is_sound = visit.info && visit.info->tokens_trouble().empty();
    if (is_sound || FarmClient::Clock::now() > deadline) return visit;
  }
}

std::vector<Visit> visit_each(const FarmAddress& farm) {
  std::vector<Visit> visits;
  for (const std::string& url : farm.coordinators) {
    FarmAddress one = farm;
    one.coordinators = {url};
    visits.push_back(visit_until_settled(one));
  }
  return visits;
}

bool do_any_differ(const std::vector<Visit>& visits) {
  return std::ranges::any_of(visits, [&](const Visit& one) {
    return std::ranges::any_of(visits, [&](const Visit& other) {
      return one.info && other.info &&
             (have_other_tokens(*one.info, *other.info) ||
              find_other_probes(*one.info, *other.info));
    });
  });
}

// The probe may be rewritten between two visits, so only those compare that two rounds have found.
void keep_lasting_probes(std::vector<Visit>& visits, const std::vector<Visit>& before) {
  for (size_t i = 0; i < visits.size(); ++i) {
    std::optional<pb::CoordinatorInfo>& info = visits[i].info;
    if (info && (!before[i].info || before[i].info->store_probe() != info->store_probe()))
      info->clear_store_probe();
  }
}

}  // namespace

// A revocation takes a moment to reach them all, and so does a copy of the file.
std::vector<Visit> visit_coordinators(const FarmAddress& farm) {
  const auto deadline = FarmClient::Clock::now() + 2 * kSettlingTime;
  std::vector<Visit> visits = visit_each(farm);
  while (do_any_differ(visits)) {
    std::this_thread::sleep_for(kVisitGap);
    const std::vector<Visit> before = std::exchange(visits, visit_each(farm));
    if (FarmClient::Clock::now() <= deadline) continue;
    keep_lasting_probes(visits, before);
    break;
  }
  return visits;
}

Findings check_farm(const std::vector<Visit>& visits) {
  // The newest term wins, because a leader that was deposed a moment ago may not know yet.
  const pb::CoordinatorInfo* newest = nullptr;
  for (const Visit& visit : visits) {
    if (visit.info && (newest == nullptr || visit.info->term() > newest->term()))
      newest = &*visit.info;
  }
  const pb::CoordinatorInfo* leader = newest != nullptr && newest->has_farm() ? newest : nullptr;
  Findings findings;
  check_coordinators(visits, leader, findings);
  if (newest != nullptr) check_etcd(*newest, findings);
  if (leader == nullptr) return findings;
  for (const Visit& visit : visits) {
    if (!visit.info) continue;
    check_fitness(*visit.info, *leader, findings);
    if (&*visit.info != leader) check_agreement(*visit.info, *leader, findings);
    check_outputs(*visit.info, leader->farm(), findings);
  }
  check_workers(leader->farm(), findings);
  check_quarantines(leader->farm(), findings);
  check_twins(*leader, findings);
  if (leader->farm().has_store()) {
    check_store(leader->farm().store(), visits, findings);
  } else {
    check_domains(leader->farm(), findings);
  }
  check_copies(leader->farm(), findings);
  check_jobs(leader->farm(), findings);
  check_room(leader->farm().room(), findings);
  check_versions(visits, *leader, findings);
  check_clocks(visits, leader->farm(), findings);
  return findings;
}

}  // namespace ferry
