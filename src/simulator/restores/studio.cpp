#include "simulator/restores/studio.h"

#include "simulator/janitor.h"

namespace ferry::simulator {

Studio::Studio(Timeline& timeline, Audit& audit, Duration keep_images)
    : site(timeline, audit.bucket),
      saboteur(timeline, site, audit.deletions),
      timeline_(timeline),
      audit_(audit),
      keep_images_(keep_images),
      client_(timeline, site.farm, "wrangler", [](const Exchange&) {}) {
  site.farm.configure = [keep_images](CoordinatorOptions& options) {
    options.keep_unused = Janitor::kKeepUnused;
    options.limits.keep_images = keep_images;
    if (keep_images < 1h) options.limits.jobs = 8;
  };
  repeat(&Studio::place_order, 2s, 30s);
  repeat(&Studio::remove_something, 4s, 50s);
  repeat(&Studio::rotate_backups, 5s, 40s);
}

void Studio::begin() {
  is_working_ = true;
  orders_left_ = 12;
  saboteur.begin();
}

void Studio::rest() {
  is_working_ = false;
  saboteur.rest();
}

void Studio::repeat(Chore chore, Duration least, Duration most) {
  timeline_.after(random_.spread(least, most), [=, this] {
    const Runtime::Task again = [=, this] { repeat(chore, least, most); };
    if (!is_working_) return again();
    (this->*chore)(again);
  });
}

void Studio::place_order(const Runtime::Task& then) {
  if (orders_left_-- > 0) {
    const auto hear = [this, now = timeline_.now()](const Exchange& seen) { witness(seen, now); };
    artists_.emplace_back(timeline_, site.farm, audit_.draw_order(), false, hear).begin();
  }
  then();
}

void Studio::witness(const Exchange& exchange, Time placed) {
  const std::string& name = exchange.order->scene.name;
  if (exchange.order->is_unwanted) give_up(name, true);
  if (!exchange.is_ok()) return;
  const auto removal = given_up_.find(name);
  if (exchange.request.has_push() && exchange.response.scene().held() && removal == given_up_.end())
    holdings[name].is_named = true;
  if (exchange.job() == nullptr || (removal != given_up_.end() && removal->second)) return;
  Holding& holding = holdings[name];
  if (holding.job == 0) holding.job = exchange.job()->job();
  if (holding.job != exchange.job()->job()) return;
  holding.is_done |= exchange.job()->state() == pb::JobInfo::DONE;
  const Time unfinished_at = has_ended(*exchange.job()) ? placed : exchange.asked;
  holding.kept_until = std::max(holding.kept_until, unfinished_at + keep_images_ * 9 / 10);
}

void Studio::remove_something(const Runtime::Task& then) {
  if (holdings.empty()) return then();
  const auto [name, holding] = *std::next(holdings.begin(), random_.below(holdings.size()));
  pb::ApiRequest request;
  if (random_.chance(0.15f)) {
    request.mutable_tidy();
  } else {
    const bool with_its_job = random_.chance(0.8f);
    request.mutable_remove()->set_scene(audit_.order_of(name).scene.index->id().hex());
    request.mutable_remove()->set_name(name);
    if (with_its_job) request.mutable_remove()->add_jobs(holding.job);
    give_up(name, with_its_job);
  }
  persist(request, timeline_.now() + 30s, [then](const pb::ApiResponse&) { then(); });
}

void Studio::give_up(const std::string& name, bool with_its_job) {
  given_up_[name] |= with_its_job;
  const auto strike_from = [&](Holdings& some) {
    if (with_its_job) some.erase(name);
    if (some.contains(name)) some[name].is_named = false;
  };
  strike_from(holdings);
  for (auto& entry : audit_.backups) {
    if (!entry.second.acknowledged) strike_from(entry.second.holdings);
  }
}

void Studio::rotate_backups(const Runtime::Task& then) {
  pb::ApiRequest request;
  request.mutable_backups();
  persist(request, timeline_.now() + 30s, [this, then](const pb::ApiResponse& listing) {
    check_refusals(listing);
    if (!is_working_) return then();
    if (listing.backups_size() <= static_cast<int>(random_.below(3))) {
      back_up(then);
      return;
    }
    const std::string name = listing.backups(random_.below(listing.backups_size())).backup();
    if (!is_replaced) {
      audit_.rehearse(name);
      audit_.backups.at(name).may_be_removed = true;
    }
    persist(Site::backup_change(pb::BackupChange::REMOVE, name), timeline_.now() + 30s,
            [then](const pb::ApiResponse&) { then(); });
  });
}

std::string Studio::back_up(const Runtime::Task& then) {
  const std::string name = fmt::format("night-{}", audit_.backups.size());
  audit_.backups[name].holdings = holdings;
  const auto hear = [this, name, then](const pb::ApiResponse& answer) {
    const auto is_of_it = [&](const auto& object) { return object.first.ends_with("." + name); };
    if (answer.status() == pb::ApiResponse::OK) {
      audit_.backups[name].acknowledged = timeline_.now();
    } else if (answer.status() != pb::ApiResponse::UNAVAILABLE &&
               std::ranges::none_of(audit_.bucket.objects(), is_of_it)) {
      refused_backups_.insert(name);
    }
    then();
  };
  persist(Site::backup_change(pb::BackupChange::MAKE, name),
          timeline_.now() + random_.spread(8s, 2min), hear);
  return name;
}

void Studio::check_refusals(const pb::ApiResponse& listing) const {
  for (const pb::BackupInfo& backup : listing.backups()) {
    if (refused_backups_.contains(backup.backup()))
      throw Violation("backup {} was refused, and has been made since", backup.backup());
  }
}

void Studio::persist(const pb::ApiRequest& request, Time until, const Answer& answer) {
  client_.ask(nullptr, request, [=, this](const Exchange& seen) {
    if (seen.response.status() == pb::ApiResponse::UNAVAILABLE && timeline_.now() < until)
      return timeline_.after(200ms, [=, this] { persist(request, until, answer); });
    timeline_.log("wrangler", "{}: {} {}", request.ShortDebugString(),
                  pb::ApiResponse::Status_Name(seen.response.status()), seen.response.message());
    answer(seen.response);
  });
}

}  // namespace ferry::simulator
