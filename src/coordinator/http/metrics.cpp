#include "coordinator/http/metrics.h"

#include <prometheus/counter.h>
#include <prometheus/gauge.h>
#include <prometheus/histogram.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include <set>

#include "coordinator/common/logbook.h"
#include "protocol/api/farm_report.h"

namespace ferry {
namespace {

// The metrics of one scrape. Values given under the same name and labels add up.
class MetricsPage {
 public:
  using Labels = prometheus::Labels;

  template <typename Number>
  void gauge(const char* name, const Labels& labels, Number value, const char* help) {
    prometheus::BuildGauge().Name(name).Help(help).Register(registry_).Add(labels).Increment(
        static_cast<double>(value));
  }
  template <typename Number>
  void counter(const std::string& name, const Labels& labels, Number value, const char* help) {
    prometheus::BuildCounter().Name(name).Help(help).Register(registry_).Add(labels).Increment(
        static_cast<double>(value));
  }
  void histogram(const char* name, const pb::Durations& durations, const char* help) {
    const std::vector bounds(Logbook::kBounds.begin(), Logbook::kBounds.end());
    const std::vector<double> counts(durations.counts().begin(), durations.counts().end());
    prometheus::BuildHistogram()
        .Name(name)
        .Help(help)
        .Register(registry_)
        .Add({}, bounds)
        .ObserveMultiple(counts, durations.seconds());
  }

  std::string text() const { return prometheus::TextSerializer().Serialize(registry_.Collect()); }

 private:
  prometheus::Registry registry_;
};

std::string hex(uint64_t kernel) { return fmt::format("{:016x}", kernel); }

void add_links(const std::string& node, const MetricsPage::Labels& labels,
               const pb::LinkMetrics& links, MetricsPage& page) {
  page.counter(node + "_broken_links_total", labels, links.broken_links(),
               "Links that it had made, and that stalled or were closed by their peer.");
  page.counter(node + "_failed_dials_total", labels, links.failed_dials(),
               "Links that it could not make.");
  page.counter(node + "_late_messages_total", labels, links.late_messages(),
               "Its messages that had not reached their peer's machine after a second.");
}

void add_coordinator(const pb::CoordinatorInfo& self, MetricsPage& page) {
  page.gauge("ferry_coordinator_info", {{"name", self.name()}, {"kernel", hex(self.kernel())}}, 1,
             "Its name, and its program's kernel probe.");
  page.gauge("ferry_leader", {}, self.term() != 0, "Whether this coordinator leads.");
  page.gauge("ferry_leader_held_up", {}, !self.holdup().empty(),
             "Whether it leads, but turns commands away until some workers return.");
  page.counter("ferry_elections_won_total", {}, self.elections_won(), "Terms that it has led.");
  add_links("ferry_coordinator", {}, self.links(), page);
  for (const pb::EtcdMemberInfo& member : self.etcd()) {
    page.gauge("ferry_etcd_member_up", {{"member", member.url()}}, member.up(),
               "Whether it serves this coordinator, which takes a quorum.");
  }
  for (const pb::CoordinatorInfo::Answers& answers : self.answers()) {
    page.counter("ferry_requests_total",
                 {{"request", answers.request()}, {"status", answers.status()}}, answers.count(),
                 "Clients' requests, by how they were answered.");
  }
}

void add_worker(const pb::WorkerInfo& worker, MetricsPage& page) {
  const MetricsPage::Labels name{{"worker", worker.name()}};
  page.gauge("ferry_worker_up", {{"worker", worker.name()}, {"domain", worker.domain()}},
             worker.up(), "Whether the leader counts on it.");
  if (worker.up() || worker.disk_hangs()) {
    page.gauge("ferry_worker_disk_wait_seconds", name, worker.disk_wait_s(),
               "The longest that a call to its disk has lately gone unanswered.");
  }
  if (!worker.up()) return;
  page.gauge("ferry_worker_draining", name, worker.draining(), "Whether it is being emptied.");
  page.gauge("ferry_worker_slow", name, worker.slow(), "Whether it is relieved for being slow.");
  page.gauge("ferry_worker_cannot_write", name, worker.cannot_write(),
             "Whether its disk is full or failing.");
  page.gauge("ferry_worker_speed", name, worker.speed(), "Of each thread, against the usual.");
  page.gauge("ferry_worker_threads", name, worker.threads(), "That trace rays.");
  page.gauge("ferry_worker_memory_cap_bytes", name, worker.memory(), "Its --memory.");
  page.gauge("ferry_worker_disk_free_bytes", name, worker.free_bytes(), "Under its --data-dir.");
  page.gauge("ferry_worker_clock_offset_seconds", name, worker.clock_offset(),
             "How far its clock is ahead of the leader's, less a heartbeat's delay.");
  const pb::ProcessMetrics& metrics = worker.metrics();
  page.gauge("ferry_worker_resident_bytes", name, metrics.resident_bytes(), "Of its process.");
  page.counter("ferry_worker_cpu_seconds_total", name, metrics.cpu_seconds(),
               "Nothing polls, so this is work.");
  page.counter("ferry_worker_rays_total", name, metrics.rays(), "Rays that it cast.");
  page.counter("ferry_worker_hops_total", name, metrics.hops(),
               "Rays that it sent to another worker.");
  page.counter("ferry_worker_sent_bytes_total", name, metrics.sent_bytes(), "Of rays and results.");
  page.counter("ferry_worker_fetched_bytes_total", name, metrics.fetched_bytes(),
               "Of replicas and texture pages.");
  page.counter("ferry_worker_retried_paths_total", name, metrics.retried_paths(),
               "Paths that it had to start again.");
  page.counter("ferry_worker_shed_paths_total", name, metrics.shed_paths(),
               "Those of them that a full worker shed.");
  page.counter(
      "ferry_worker_silent_pieces_total", name, metrics.silent_pieces(),
      "Pieces of tiles that it started again after a long silence, with no loss reported.");
  add_links("ferry_worker", name, metrics.links(), page);
}

void add_scene(const pb::SceneInfo& scene, MetricsPage& page) {
  const MetricsPage::Labels name{{"scene", scene.name()}, {"id", scene.id()}};
  page.gauge("ferry_scene_held", name, scene.held(), "Whether the farm has all of it.");
  page.gauge("ferry_scene_bytes", name, scene.geometry_bytes() + scene.texture_bytes(),
             "Of one copy.");
  page.gauge("ferry_scene_geometry_bytes", name, scene.geometry_bytes(),
             "That the workers' memory must hold.");
  if (!scene.was_held()) return;
  page.gauge("ferry_scene_copies", name, scene.copies(), "That the farm can keep of it.");
  page.gauge("ferry_scene_regions_short_of_copies", name, scene.regions_short_of_copies(),
             "That have fewer.");
  page.gauge("ferry_scene_regions_lost", name, scene.lost_regions(), "That have none.");
}

void add_queue(const pb::FarmInfo& farm, double now, MetricsPage& page) {
  constexpr const char* kHelp = "Unfinished jobs.";
  const std::set unfinished{pb::JobInfo::QUEUED, pb::JobInfo::RUNNING, pb::JobInfo::PAUSED};
  for (const auto state : unfinished)
    page.gauge("ferry_jobs", {{"state", state_name(state)}}, 0, kHelp);
  double longest_wait = 0;
  double paths_left = 0;
  for (const pb::JobInfo& job : farm.jobs()) {
    if (!unfinished.contains(job.state())) continue;
    const std::string state = state_name(job.state());
    page.gauge("ferry_jobs", {{"state", state}}, 1, kHelp);
    page.gauge("ferry_artist_jobs", {{"artist", job.artist()}, {"state", state}}, 1, kHelp);
    paths_left += static_cast<double>(job.paths()) * (1 - job.progress());
    if (job.state() == pb::JobInfo::QUEUED)
      longest_wait = std::max(longest_wait, now - job.submitted_at());
  }
  page.gauge("ferry_images_short_of_copies", {}, std::ranges::count_if(farm.jobs(), lacks_copies),
             "Of finished and unfinished jobs, with some tile that has too few copies.");
  page.gauge("ferry_backlog_thread_seconds", {}, farm.backlog_thread_seconds(),
             "Of tracing that jobs still need, unless they are paused by request.");
  page.gauge("ferry_backlog_paths", {}, paths_left, "That unfinished jobs have yet to trace.");
  page.gauge("ferry_oldest_queued_job_seconds", {}, longest_wait, "Since it was submitted.");
}

void add_room(const pb::RoomInfo& room, MetricsPage& page) {
  page.gauge("ferry_jobs_limit", {}, room.most_unfinished_jobs(),
             "The most unfinished jobs that it takes.");
  page.gauge("ferry_image_bytes", {}, room.image_bytes(),
             "Of one copy, with what unfinished jobs will take.");
  page.gauge("ferry_image_limit_bytes", {}, room.most_image_bytes(), "The most that it keeps.");
}

void add_store(const pb::StoreInfo& store, MetricsPage& page) {
  page.gauge("ferry_store_trouble", {}, store.trouble().empty() ? 0 : 1,
             "Whether some node cannot use the store.");
  page.gauge("ferry_store_blob_bytes", {}, store.blob_bytes(), "Of scenes and shots in the store.");
}

void add_logbook(const pb::Logbook& logbook, MetricsPage& page) {
  for (const auto& [ending, count] : {std::pair("done", logbook.done()),
                                      {"cancelled", logbook.cancelled()},
                                      {"failed", logbook.failed()}})
    page.counter("ferry_jobs_ended_total", {{"state", ending}}, count, "In this leader's term.");
  page.histogram("ferry_job_start_seconds", logbook.until_started(),
                 "From a submit until the job is traced.");
  page.histogram("ferry_job_first_preview_seconds", logbook.until_previewed(),
                 "From a submit until every tile has a sample.");
  page.histogram("ferry_job_done_seconds", logbook.until_done(),
                 "From a submit until the job is done.");
  page.gauge("ferry_workers_refused", {}, logbook.refused_workers_size(),
             "Lately, as for being of another version.");
}

}  // namespace

std::string metrics_page(const pb::ApiResponse& answer) {
  const pb::CoordinatorInfo& coordinator = answer.coordinator();
  MetricsPage page;
  add_coordinator(coordinator, page);
  if (!coordinator.has_farm()) return page.text();
  const pb::FarmInfo& farm = coordinator.farm();
  for (const pb::WorkerInfo& worker : farm.workers()) add_worker(worker, page);
  for (const pb::SceneInfo& scene : farm.scenes()) add_scene(scene, page);
  add_queue(farm, coordinator.unix_seconds(), page);
  add_room(farm.room(), page);
  add_store(farm.store(), page);
  add_logbook(coordinator.logbook(), page);
  return page.text();
}

}  // namespace ferry
