#include "simulator/restores/restores.h"

#include "simulator/restores/studio.h"

namespace ferry::simulator {
namespace {

using Role = Machine::Role;

constexpr int kDisasters = 2;

class Restores {
 public:
  Restores(uint64_t seed, bool verbose, bool has_light_caches)
      : timeline_(seed, verbose), audit_(timeline_, verbose, has_light_caches) {}

  Outcome run() {
    Outcome outcome;
    try {
      play();
    } catch (const std::exception& error) {
      outcome.violation = fmt::format("at {:.3f} s, {}", seconds(timeline_.now()), error.what());
    }
    outcome.trace = timeline_.trace();
    outcome.events = timeline_.events();
    outcome.length = timeline_.now();
    for (auto& sums = outcome.sightings.counts; const Studio& studio : studios_)
      std::ranges::transform(sums, studio.site.sightings().counts, sums.begin(), std::plus{});
    return outcome;
  }

 private:
  void play() {
    if (random_.chance(0.3f)) audit_.bucket.delay = random_.spread(20ms, 400ms);
    current_ = &studios_.emplace_back(timeline_, audit_, keep_images_);
    inspect();
    for (int i = 0; i < kDisasters; ++i) {
      work();
      if (std::ranges::none_of(audit_.backups, [](const auto& entry) {
            return entry.second.acknowledged && !entry.second.may_be_removed;
          })) {
        back_up_in_peace();
        work();
      }
      recover_from_a_disaster();
    }
    work();
    rehearse_all();
    back_up_in_peace();
  }

  void rehearse_all() {
    for (Studio& studio : studios_) studio.site.land_delayed_calls();
    for (const auto& entry : audit_.backups) audit_.rehearse(entry.first);
  }

  void inspect() {
    timeline_.after(2s, [this] { inspect(); });
    audit_.check_store(is_restoring_ ? Holdings() : current_->holdings);
  }

  void work() {
    current_->begin();
    current_->site.run_for(random_.between(30s, 150s));
  }

  void back_up_in_peace() {
    timeline_.log("operator", "the faults end");
    Site& site = current_->site;
    for (Studio& studio : studios_) studio.rest();
    site.run_for(Saboteur::kLongestFault);
    audit_.check_farm(site, Holdings(current_->holdings));
    bool is_over = false;
    const std::string name = current_->back_up([&] { is_over = true; });
    while (!is_over) timeline_.step();
    if (!audit_.backups.at(name).acknowledged) throw Violation("a sound farm makes no backup");
    current_->check_refusals(site.list_backups());
  }

  void recover_from_a_disaster() {
    Studio& old = *current_;
    for (Studio& studio : studios_) {
      if (&studio != &old) studio.saboteur.switch_off();
    }
    timeline_.log("operator", "the farm is lost or cut off");
    if (random_.chance(0.6f)) {
      old.saboteur.switch_off();
    } else {
      old.saboteur.cut_off = {Role::kCoordinator};
      if (random_.chance(0.5f)) old.saboteur.cut_off.insert(Role::kWorker);
    }
    if (random_.chance(0.2f)) timeline_.after(random_.between(24s, 40s), [&] { bring_back(old); });
    if (random_.chance(0.4f)) rehearse_all();

    Studio& heir = studios_.emplace_back(timeline_, audit_, keep_images_);
    heir.site.status();
    heir.saboteur.begin();
    is_restoring_ = true;
    std::optional<std::string> restored;
    for (uint32_t tries = random_.chance(0.15f) ? 1 : 5; tries > 0 && !restored; --tries)
      restored = restore(heir.site);
    is_restoring_ = false;
    if (!restored) return check_that_nothing_has_changed(old, heir);

    old.is_replaced = true;
    heir.holdings = audit_.backups.at(*restored).holdings;
    current_ = &heir;
    if (random_.chance(0.6f)) timeline_.after(random_.spread(100ms, 30s), [&] { bring_back(old); });
    if (random_.chance(0.5f))
      timeline_.after(random_.spread(1s, 30s), [&] { move_disks(old.site.farm, heir.site.farm); });
  }

  void bring_back(Studio& old) {
    timeline_.log("operator", "an old farm is back");
    old.saboteur.cut_off.clear();
    old.saboteur.switch_on();
  }

  void move_disks(Farm& from, Farm& to) {
    timeline_.log("operator", "old workers join the new farm");
    for (size_t i = 0; i < to.machines().size(); ++i) {
      Machine& worker = to.machines()[i];
      if (worker.role != Role::kWorker || random_.chance(0.3f)) continue;
      to.crash(worker, Farm::Crash::kKill);
      worker.disk.replace_with(from.machines()[i].disk.files());
      to.start(worker);
    }
  }

  static pb::ApiResponse list_backups(Site& site) {
    for (int tries = 0; tries < 300; ++tries, site.run_for(1s)) {
      pb::ApiResponse listing = site.list_backups();
      if (listing.status() == pb::ApiResponse::OK) return listing;
    }
    throw Violation("a new farm never lists the backups");
  }

  // Does as `ferry restore` does, with any backup that is listed. Returns its name, unless refused.
  std::optional<std::string> restore(Site& site) {
    site.run_for(random_.spread(100ms, 10s));
    const pb::ApiResponse listing = list_backups(site);
    if (listing.backups().empty()) return std::nullopt;
    const std::string name = listing.backups(random_.below(listing.backups_size())).backup();
    const Time until = timeline_.now() + random_.spread(25s, 400s);
    const pb::ApiResponse answer = site.ask(Site::backup_change(pb::BackupChange::RESTORE, name),
                                            [&] { return timeline_.now() >= until; });
    timeline_.log("operator", "restores {}: {} {}", name,
                  pb::ApiResponse::Status_Name(answer.status()), answer.message());
    const auto is_the_farms = [&](const pb::BackupInfo& backup) {
      return backup.is_own() && backup.backup() == name;
    };
    if (answer.status() == pb::ApiResponse::OK ||
        std::ranges::any_of(list_backups(site).backups(), is_the_farms))
      return name;
    return std::nullopt;
  }

  void check_that_nothing_has_changed(Studio& old, Studio& refused) {
    bring_back(old);
    refused.rest();
    refused.site.run_for(2min);
    refused.site.land_delayed_calls();
    const pb::FarmInfo farm = refused.site.status();
    if (!farm.scenes().empty() || !farm.jobs().empty())
      throw Violation("a restore that was refused has gone on");
    back_up_in_peace();
  }

  Timeline timeline_;
  RandomStream random_ = timeline_.story_stream("disasters");
  Audit audit_;
  const Duration keep_images_ = random_.chance(0.4f) ? Duration(40s) : Duration(10h);
  std::deque<Studio> studios_;
  Studio* current_ = nullptr;
  bool is_restoring_ = false;  // So it is not known which farm has the store.
};

}  // namespace

Outcome simulate_restores(uint64_t seed, bool verbose, bool has_light_caches) {
  return Restores(seed, verbose, has_light_caches).run();
}

}  // namespace ferry::simulator
