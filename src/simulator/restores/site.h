#pragma once

#include "simulator/artist.h"

namespace ferry::simulator {

// A farm whose store is a bucket that others may share. A test can come between it and each call.
class Site {
 public:
  enum class Fate { kPasses, kFails, kIsDelayed };  // A delayed call fails, and lands on request.
  using Gate = std::function<Fate(const Machine&, std::string_view verb, const std::string& key)>;

  Site(Timeline& timeline, Bucket& bucket) : timeline_(timeline) {
    farm.connect_to_store = [this, &bucket](Machine& machine) {
      return std::make_unique<Link>(*this, bucket, machine);
    };
  }

  void run_for(Duration duration) { timeline_.run_for(duration); }
  bool run_until(const std::function<bool()>& condition, Duration limit) {
    return timeline_.run_until(condition, limit, 1ms);
  }

  void stop(Machine::Role role) {
    for (Machine* machine : farm.remaining(role)) farm.crash(*machine, Farm::Crash::kKill);
  }
  void start(Machine::Role role) {
    for (Machine* machine : farm.remaining(role)) farm.start(*machine);
  }
  void land_delayed_calls() {
    for (const auto& land : std::exchange(delayed, {})) land();
  }

  // Asks again, as `ferry` does, until there is an answer or `gives_up` says so.
  pb::ApiResponse ask(
      const pb::ApiRequest& request, const std::function<bool()>& gives_up = [] { return false; }) {
    for (const Time end = timeline_.now() + 3min;;) {
      const auto answer = std::make_shared<std::optional<pb::ApiResponse>>();
      client_.ask(nullptr, request, [answer](const Exchange& seen) { *answer = seen.response; });
      run_until([&] { return answer->has_value() || gives_up(); }, 1min);
      if (*answer && (*answer)->status() != pb::ApiResponse::UNAVAILABLE) return **answer;
      if (run_until(gives_up, 200ms) || timeline_.now() > end)
        return api_refusal(pb::ApiResponse::UNAVAILABLE, "the client gave up");
    }
  }
  static pb::ApiRequest backup_change(pb::BackupChange::Action action,
                                      const std::string& name = "nightly") {
    pb::ApiRequest request;
    request.mutable_change_backup()->set_backup(name);
    request.mutable_change_backup()->set_action(action);
    request.mutable_change_backup()->set_without_pause(action == pb::BackupChange::MAKE);
    return request;
  }
  // These return the refusal, or an empty string.
  std::string back_up() { return ask(backup_change(pb::BackupChange::MAKE)).message(); }
  std::string restore() { return ask(backup_change(pb::BackupChange::RESTORE)).message(); }
  std::string tidy() {
    pb::ApiRequest request;
    request.mutable_tidy();
    return ask(request).message();
  }
  std::string remove(const ToyScene& scene) {
    pb::ApiRequest request;
    request.mutable_remove()->set_scene(scene.index->id().hex());
    for (const pb::FarmInfo all = status(); const pb::SceneInfo& held : all.scenes()) {
      if (held.id() == request.remove().scene())
        *request.mutable_remove()->mutable_jobs() = held.jobs();
    }
    return ask(request).message();
  }

  pb::FarmInfo status() {
    pb::ApiRequest request;
    request.mutable_farm();
    return ask(request).farm();
  }
  pb::ApiResponse list_backups() {
    pb::ApiRequest request;
    request.mutable_backups();
    return ask(request);
  }
  const Sightings& sightings() const { return sightings_; }
  // Pushes the scene, and says whether a frame of it is done within a minute.
  bool renders(const ToyScene& scene) {
    const uint64_t key = timeline_.story_stream("a site's request key").bits();
    Order& order = orders_.emplace_back(fmt::format("ann/{}", key), scene, key);
    Artist& artist = artists_.emplace_back(timeline_, farm, order, false, [](const Exchange&) {});
    artist.never_cancel();
    artist.begin();
    if (!run_until([&] { return artist.is_satisfied(); }, 1min)) return false;
    pb::ApiRequest request;
    request.mutable_job()->set_job(order.job);
    return ask(request).job().state() == pb::JobInfo::DONE;
  }

 private:
  class Link final : public ObjectStore {
   public:
    Link(Site& site, Bucket& bucket, Machine& machine)
        : site_(site),
          bucket_(bucket),
          machine_(machine),
          store_(site.timeline_, bucket, machine.running->process, machine.name) {}

    void put(std::string key, std::shared_ptr<const Bytes> bytes, Done done) override {
      if (passes("put", key, done, [&bucket = bucket_, key, bytes] { bucket.put(key, *bytes); }))
        store_.put(key, bytes, done);
    }
    void get(std::string key, std::optional<Range> range, Done done) override {
      if (passes("get", key, done, [] {})) store_.get(key, range, done);
    }
    void list(std::string prefix, std::string after, Done done) override {
      if (passes("list", prefix, done, [] {})) store_.list(prefix, after, done);
    }
    void remove(std::string key, Done done) override {
      if (passes("remove", key, done, [&bucket = bucket_, key] { bucket.remove(key); }))
        store_.remove(key, done);
    }

   private:
    bool passes(std::string_view verb, const std::string& key, const Done& done,
                const std::function<void()>& land) {
      const Fate fate = site_.gate ? site_.gate(machine_, verb, key) : Fate::kPasses;
      if (fate == Fate::kPasses) return true;
      if (fate == Fate::kIsDelayed) site_.delayed.push_back(land);
      machine_.running->process.post(5ms, [done] { done({Status::kUnavailable, "no answer"}); });
      return false;
    }

    Site& site_;
    Bucket& bucket_;
    Machine& machine_;
    SimulatedObjectStore store_;
  };

  static Scenario calm() {
    Scenario calm = Variation{.workers = 4, .faults = "none", .memory = 64 * kMegabyte}.scenario();
    calm.coordinators = 2;
    calm.workers_per_domain = 2;
    calm.compute_time = 20ms;
    calm.has_store = true;
    calm.has_janitor = calm.has_hoarder = false;
    return calm;
  }

  Timeline& timeline_;
  const Scenario scenario_ = calm();
  Sightings sightings_;

 public:
  Farm farm{timeline_, scenario_, sightings_};
  Gate gate;
  std::vector<std::function<void()>> delayed;

 private:
  Client client_{timeline_, farm, "operator", [](const Exchange&) {}};
  std::deque<Order> orders_;
  std::deque<Artist> artists_;
};

}  // namespace ferry::simulator
