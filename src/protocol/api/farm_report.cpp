#include "protocol/api/farm_report.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "base/units.h"
#include "protocol/api/text_table.h"

namespace ferry {
namespace {

constexpr size_t kMaxListedNumbers = 16;
constexpr size_t kMaxListedPins = 3;
constexpr int kMaxListedEndedJobs = 20;

std::string count(uint64_t number) { return format_count(static_cast<double>(number)); }
std::string percent(double fraction) {
  return fmt::format("{}%", static_cast<int>(100 * fraction));
}

std::string local_time(double unix_seconds) {
  return fmt::format("{:%F %T}", fmt::localtime(static_cast<std::time_t>(unix_seconds)));
}

std::string estimate(double seconds) {
  return seconds > 0 ? "about " + format_duration(std::ceil(seconds)) : "";
}

std::string abridge(const google::protobuf::RepeatedField<uint32_t>& numbers,
                    size_t most = kMaxListedNumbers) {
  const size_t shown = std::min<size_t>(numbers.size(), most);
  const size_t rest = numbers.size() - shown;
  return fmt::format("{}{}", fmt::join(numbers.data(), numbers.data() + shown, ", "),
                     rest > 0 ? fmt::format(" and {} more", rest) : "");
}

std::string scene_name(const pb::SceneInfo& scene) {
  if (!scene.names().empty()) return fmt::format("{}", fmt::join(scene.names(), ", "));
  return scene.name() + (scene.held() && !scene.removed() ? " (older)" : "");
}

std::string scene_state(const pb::SceneInfo& scene) {
  if (scene.removed()) return "removed";
  if (!scene.unreadable().empty()) return "from another version; push it again";
  if (scene.lost_regions() > 0) return fmt::format("{} regions lost", scene.lost_regions());
  if (!scene.held()) return percent(scene.progress()) + " there";
  if (scene.stored()) return scene.shelved() ? "in the store" : "held, and in the store";
  if (scene.regions_short_of_copies() > 0) {
    return fmt::format("held, {} regions short of a copy", scene.regions_short_of_copies());
  }
  return scene.copies() == 1 ? "held, in one copy only" : "held";
}

const char* worker_state(const pb::WorkerInfo& worker) {
  if (!worker.up()) return "down";
  if (worker.draining()) return worker.drained() ? "drained" : "draining";
  return worker.slow() ? "slow" : "up";
}

std::string worker_remark(const pb::WorkerInfo& worker) {
  if (worker.drained()) return "it is safe to stop";
  return worker.trouble().empty() ? worker.still_needed() : worker.trouble();
}

std::string report_etcd(const pb::FarmInfo& farm) {
  std::string lines;
  for (const pb::EtcdMemberInfo& member : farm.etcd()) {
    if (member.up()) continue;
    lines += fmt::format(
        "The etcd member at {} {}.\n", member.url(),
        member.refusal().empty() ? "is down" : "refuses the leader: " + member.refusal());
  }
  return lines;
}

std::string report_store(const pb::FarmInfo& farm) {
  if (!farm.has_store()) return "";
  const pb::StoreInfo& store = farm.store();
  if (!store.trouble().empty())
    return fmt::format("The store at {} is in trouble: {}.\n", store.location(), store.trouble());
  return fmt::format("The store at {} has {} of scenes and shots.\n", store.location(),
                     format_size(store.blob_bytes()));
}

std::string report_workers(const pb::FarmInfo& farm) {
  if (farm.workers().empty()) return "No worker has joined.\n";
  Table table{{"WORKER", "STATE", "ADDRESS", "DOMAIN", "THREADS", "MEMORY", "BLOBS", "TILES",
               "TEMP", "FREE DISK", ""}};
  for (const pb::WorkerInfo& worker : farm.workers()) {
    table.push_back({worker.name(), worker_state(worker), worker.address(), worker.domain(),
                     std::to_string(worker.threads()), format_size(worker.memory()),
                     format_size(worker.disk_use().blobs()), format_size(worker.disk_use().tiles()),
                     format_size(worker.disk_use().temporary()), format_size(worker.free_bytes()),
                     worker_remark(worker)});
  }
  // Shorter names first, so that worker-9 comes before worker-10.
  std::ranges::sort(table.begin() + 1, table.end(), {},
                    [](const auto& row) { return std::pair(row[0].size(), row[0]); });
  return align(table);
}

std::string job_remark(const pb::JobInfo& job) {
  if (job.has_sequence())
    return describe_frames(job.sequence()) + (job.reason().empty() ? "" : "; " + job.reason());
  if (job.reason().empty() && job.has_training())
    return "training its light cache: " + percent(job.training());
  return job.reason().empty() && lacks_copies(job) ? describe_copies(job) : job.reason();
}

std::string report_jobs(const pb::FarmInfo& farm) {
  if (farm.jobs().empty()) return "No jobs.\n";
  Table table{{"JOB", "STATE", "DONE", "SPP", "SCENE", "SHOT", "ARTIST", "PRIORITY", "SUBMITTED",
               "ENDS IN", ""}};
  const auto has_ended = [](const pb::JobInfo& job) { return job.state() >= pb::JobInfo::DONE; };
  const int64_t unlisted = std::ranges::count_if(farm.jobs(), has_ended) - kMaxListedEndedJobs;
  int64_t ended = 0;
  for (const pb::JobInfo& job : farm.jobs()) {
    if (has_ended(job) && ended++ < unlisted) continue;
    table.push_back({std::to_string(job.job()), state_name(job.state()), percent(job.progress()),
                     fmt::format("{}/{}", job.least_samples(), job.samples()), job.scene_name(),
                     job.shot_name(), job.artist(), std::to_string(job.priority()),
                     local_time(job.submitted_at()), estimate(job.ends_in_s()), job_remark(job)});
  }
  return align(table) +
         (unlisted > 0 ? fmt::format("{} older jobs have ended; --json lists them.\n", unlisted)
                       : "");
}

std::string list_frames(const pb::SequenceInfo& sequence, pb::FrameRun::State state) {
  std::vector<std::string> runs;
  for (const pb::FrameRun& run : sequence.strip()) {
    if (run.state() != state) continue;
    if (runs.size() == kMaxListedNumbers) {
      runs.emplace_back("and more");
      break;
    }
    std::string& text = runs.emplace_back(std::to_string(run.first()));
    if (run.last() != run.first()) text += fmt::format("-{}", run.last());
    if (run.step() > 1) text += fmt::format("x{}", run.step());
    if (run.job() != 0) text += fmt::format(" (job {}, {})", run.job(), percent(run.progress()));
  }
  return fmt::format("{}", fmt::join(runs, ", "));
}

std::string report_sequence(const pb::JobInfo& job) {
  const pb::SequenceInfo& sequence = job.sequence();
  Table table{
      {"Sequence", std::to_string(job.job())},
      {"State", state_name(job.state()) + (job.reason().empty() ? "" : ": " + job.reason())},
      {"Progress", fmt::format("{}, at {} spp", describe_frames(sequence), job.samples())},
      {"Files", sequence.write()},
      {"Scene", job.scene_name()},
      {"Artist", fmt::format("{}, at priority {}", job.artist(), job.priority())},
      {"Submitted", local_time(job.submitted_at())}};
  if (job.ends_in_s() > 0) table.push_back({"Ends in", estimate(job.ends_in_s())});
  if (job.ended_at() > 0)
    table.push_back({"Ended", "after " + format_duration(job.ended_at() - job.submitted_at())});
  using Run = pb::FrameRun;
  for (const auto& [name, state] : {std::pair("Written", Run::WRITTEN),
                                    {"Being written", Run::WRITING},
                                    {"Being traced", Run::TRACING},
                                    {"Not begun", Run::WAITING},
                                    {"Failed", Run::FAILED}}) {
    if (const std::string frames = list_frames(sequence, state); !frames.empty())
      table.push_back({name, frames});
  }
  return align(table);
}

std::string report_outputs(const pb::FarmInfo& farm) {
  return farm.outputs().empty() ? ""
                                : fmt::format("Sequences are written to {}.\n", farm.outputs());
}

std::string report_room(const pb::FarmInfo& farm) {
  const pb::RoomInfo& room = farm.room();
  return fmt::format(
      "The queue has {} of {} jobs. The farm keeps {} of {} jobs.\n"
      "Their images take {} and their shots {}, of {} in all.\n"
      "It has {} of {} scenes, and {} of records in etcd.\n"
      "A finished image is kept for {}, and then until the farm is half full.\n",
      room.unfinished_jobs(), room.most_unfinished_jobs(), room.jobs(), room.most_jobs(),
      format_size(room.image_bytes()), format_size(room.shot_bytes()),
      format_size(room.most_image_bytes()), farm.scenes_size(), room.most_scenes(),
      format_size(room.record_bytes()), format_duration(room.keep_images_seconds()));
}

}  // namespace

std::string state_name(pb::JobInfo::State state) {
  std::string name = pb::JobInfo::State_Name(state);
  for (char& letter : name) letter = static_cast<char>(std::tolower(letter));
  return name;
}

bool lacks_copies(const pb::JobInfo& job) {
  return job.short_of_copies() && job.state() <= pb::JobInfo::DONE;
}

std::string describe_copies(const pb::JobInfo& job) {
  if (!job.short_of_copies()) {
    if (job.counting_copies()) return "being counted";
    return job.stored() ? "in the store" : fmt::format("{} of every tile", job.copies());
  }
  constexpr std::array kAmounts = {"no copy within reach", "only one copy", "only two copies"};
  return fmt::format("some tiles have {}", kAmounts[std::min(job.copies(), 2U)]);
}

std::string describe_frames(const pb::SequenceInfo& sequence) {
  std::string text = fmt::format("{} of {} frames written", sequence.written(), sequence.total());
  if (sequence.unchanged() > 0) text += fmt::format(" ({} unchanged)", sequence.unchanged());
  if (sequence.failed() > 0) text += fmt::format(", {} failed", sequence.failed());
  if (sequence.sent() < sequence.total()) text += fmt::format(", {} sent", sequence.sent());
  return text;
}

std::string report_scenes(const pb::FarmInfo& farm) {
  if (farm.scenes().empty()) return "No scenes.\n";
  Table table{{"SCENE", "ID", "TRIANGLES", "GEOMETRY", "TEXTURES", "STATE", "LAST USED", "JOBS"}};
  const bool any_allowed = std::ranges::any_of(farm.scenes(), &pb::SceneInfo::has_allowed);
  if (any_allowed) table[0].emplace_back("ALLOWED");
  for (const pb::SceneInfo& scene : farm.scenes()) {
    table.push_back({scene_name(scene), scene.id(), count(scene.triangles()),
                     format_size(scene.geometry_bytes()), format_size(scene.texture_bytes()),
                     scene_state(scene), scene.used_at() > 0 ? local_time(scene.used_at()) : "",
                     abridge(scene.jobs(), kMaxListedPins)});
    if (any_allowed) table.back().push_back(scene.allowed());
  }
  std::sort(table.begin() + 1, table.end());
  return align(table);
}

std::string report_farm(const pb::FarmInfo& farm) {
  return fmt::format(
      "{} leads (term {}); {} of {} workers are up.\n{}\n{}\n{}\n{}\n{}", farm.leader(),
      farm.term(), std::ranges::count_if(farm.workers(), &pb::WorkerInfo::up), farm.workers_size(),
      report_etcd(farm) + report_store(farm) + report_outputs(farm), report_workers(farm),
      report_scenes(farm), report_jobs(farm), report_room(farm));
}

std::string report_job(const pb::JobInfo& job) {
  if (job.has_sequence()) return report_sequence(job);
  if (job.scene().empty()) return fmt::format("Job {} was {}.\n", job.job(), job.reason());
  Table table{
      {"Job", std::to_string(job.job())},
      {"State", state_name(job.state()) + (job.reason().empty() ? "" : ": " + job.reason())},
      {"Progress",
       fmt::format("{} of {} samples; every tile has {} of {} spp", percent(job.progress()),
                   count(job.paths()), job.least_samples(), job.samples())},
      {"Scene", fmt::format("{} ({})", job.scene_name(), job.scene())},
      {"Artist", fmt::format("{}, at priority {}", job.artist(), job.priority())},
      {"Submitted", local_time(job.submitted_at())}};
  const auto add_time = [&](const char* name, double at) {
    if (at > 0) table.push_back({name, "after " + format_duration(at - job.submitted_at())});
  };
  if (job.of_sequence() != 0) table.push_back({"Sequence", std::to_string(job.of_sequence())});
  if (job.restarts() != 0) table.push_back({"Restarts", fmt::format("job {}", job.restarts())});
  if (job.has_allowed()) table.push_back({"Allowed", job.allowed()});
  if (job.starts_in_s() > 0) table.push_back({"Starts in", estimate(job.starts_in_s())});
  if (job.ends_in_s() > 0) table.push_back({"Ends in", estimate(job.ends_in_s())});
  add_time("Pilot picture", job.piloted_at());
  if (job.has_training())
    table.push_back({"Light cache", percent(job.training()) + " of its training is traced"});
  if (!job.has_training()) add_time("Light cache", job.trained_at());
  add_time("First preview", job.previewed_at());
  add_time("Ended", job.ended_at());
  if (job.state() == pb::JobInfo::DONE) {
    table.push_back(
        {"Image kept", job.kept_seconds() > 0
                           ? fmt::format("for {} at least", format_duration(job.kept_seconds()))
                           : "until its room is wanted"});
  }
  if (job.progress() > 0) table.push_back({"Copies", describe_copies(job)});
  if (!job.lost_regions().empty()) table.push_back({"Lost regions", abridge(job.lost_regions())});
  if (!job.lost_tiles().empty()) table.push_back({"Lost tiles", abridge(job.lost_tiles())});
  if (const pb::JobCounters& counters = job.counters(); counters.rays() > 0) {
    table.push_back(
        {"Rays", fmt::format("{}, with {} hops in {}", count(counters.rays()),
                             count(counters.hops()), format_size(counters.ray_bytes()))});
  }
  return align(table);
}

}  // namespace ferry
