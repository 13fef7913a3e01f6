#include "coordinator/jobs/kept_image.h"

namespace ferry {

void KeptImage::open(FilmLedger& film, std::function<void()> on_stored) {
  FERRY_ASSERT(film_ == nullptr && !stored_);
  film_ = &film;
  reports_.replay(std::bind_front(&FilmLedger::hear, film_));
  if (!is_for_the_store()) return;
  stored_ = std::make_unique<StoredImage>(context_, job_.id(), film.recorded().size(), is_stored(),
                                          [this, on_stored = std::move(on_stored)] {
                                            note_change();
                                            on_stored();
                                          });
  film.set_stored_image(stored_.get());
}

void KeptImage::close() {
  film_ = nullptr;
  stored_.reset();
}

bool KeptImage::hear(WorkerNumber worker, const pb::JobReport& report) {
  if (is_evicted_ || !reports_.hear(worker, report)) return false;
  if (film_ != nullptr) film_->hear(worker, report);
  note_change();
  return true;
}

void KeptImage::note_change() {
  ++revision_;
  forget_audit();
}

bool KeptImage::may_repair() const {
  return !membership_.holds_up_repair_of(job_number(job_.id()), sound_at_);
}

bool KeptImage::is_due_for_audit() const {
  return job_.has_ended() && may_copy_tiles() &&
         (!is_audited() || (!audited_all_reports_ && has_all_reports()));
}

void KeptImage::audit() {
  findings_ = reports_.audit(job_.counts(job_.record().tiles()), membership_);
  copies_ = findings_.fewest_copies;
  if (is_stored()) findings_.has_lost_tiles = false;
  audited_at_ = counted_at_ = membership_.copies_revision();
  audited_all_reports_ = has_all_reports();
  if ((!findings_.needs_repair || is_safe_in_the_store()) &&
      (audited_all_reports_ || !findings_.has_lost_tiles))
    sound_at_ = audited_at_;
}

std::optional<KeptImage::Errand> KeptImage::errand() const {
  if (!job_.has_ended()) return {};
  if (findings_.needs_repair && !is_safe_in_the_store()) {
    if (findings_.has_leaving_tiles && may_copy_tiles()) return Errand::kHandover;
    if (may_repair()) return Errand::kRepair;
  }
  if (findings_.has_lost_tiles && audited_all_reports_ && job_.is_done()) return Errand::kRetrace;
  if (findings_.has_spare_copies || (is_for_the_store() && !is_stored())) return Errand::kUpkeep;
  return {};
}

bool KeptImage::has_lost_tiles() const {
  if (store_may_have_more()) return false;
  if (film_ != nullptr) return !film_->lost_tiles().empty();
  return findings_.has_lost_tiles && audited_all_reports_ && is_audited();
}

bool KeptImage::has_lost_tiles_for_good(Duration patience) const {
  const auto may_bring_some_back = [&](const auto& entry) {
    const WorkerNumber worker = entry.second;
    return membership_.is_briefly_down(worker, std::min(patience, membership_.longest_wait())) &&
           (membership_[worker].unreported_below > job_number(job_.id()) ||
            reports_.count_on(worker) > 0);
  };
  return has_lost_tiles() && has_all_reports() &&
         std::ranges::none_of(membership_.known(), may_bring_some_back);
}

// A failing disk reports no state that it cannot read, but may have any that the others lack. So
// may a worker that went down before it reported.
bool KeptImage::may_have_more(WorkerNumber worker) const {
  const Member& member = membership_[worker];
  return member.cannot_write || member.has_unreadable_tiles ||
         (!member.is_up() && member.unreported_below > job_number(job_.id()));
}

// It goes by the last audit, which does not count the store's copy.
bool KeptImage::is_short_without(WorkerNumber worker) const {
  return membership_.copies_to_leave(worker) < membership_.wanted_copies()
             ? findings_.has_leaving_tiles
             : findings_.needs_repair;
}

bool KeptImage::is_unseen_for(WorkerNumber worker) const {
  if (!membership_.is_up(worker)) return false;
  const StoreCatalog::Look departure = membership_[worker].departure;
  if (stored_) return !stored_->is_found_since(departure);
  return is_stored() && !context_.store.has_seen_image_since(job_.id(), departure);
}

bool KeptImage::needs_listing_for(WorkerNumber worker) const {
  return is_unseen_for(worker) &&
         (stored_ || membership_[worker].is_released ||
          (is_audited() && is_short_without(worker))) &&
         reports_.count_on(worker) > 0;
}

size_t KeptImage::count_relying_on(WorkerNumber worker) const {
  if (!context_.store.is_out_of_reach && needs_listing_for(worker))
    return reports_.count_on(worker);
  // A worker that is released has no heir but the store, which takes only final tiles.
  if (membership_.is_up(worker) && membership_[worker].is_released) {
    const bool awaits_the_store =
        is_for_the_store() && has_all_samples(job_.record()) && !is_stored() && !has_lost_tiles();
    return awaits_the_store ? reports_.count_on(worker) : 0;
  }
  if (film_ != nullptr) return film_->count_relying_on(worker, may_have_more(worker));
  if (is_safe_in_the_store() && !is_unseen_for(worker)) return 0;
  const bool may_have_the_lost =
      findings_.has_lost_tiles && (may_have_more(worker) || !membership_.is_up(worker));
  if (is_audited() && !is_short_without(worker) && !may_have_the_lost) return 0;
  return max<size_t>(reports_.count_on(worker), may_have_more(worker) ? 1 : 0);
}

// A closed job goes by its last audit, which does not say whose the tiles are.
size_t KeptImage::count_last_copies_on(WorkerNumber worker) const {
  if (job_.has_ended() && !job_.is_done()) return 0;
  if (film_ != nullptr) return film_->count_last_copies_on(worker);
  const bool is_at_risk = findings_.has_lost_tiles || findings_.has_leaving_tiles;
  return is_at_risk && !is_safe_in_the_store() ? reports_.count_on(worker) : 0;
}

bool KeptImage::holds_up_a_drain() const {
  const auto may_have_some = std::bind_front(&KeptImage::may_have_more, this);
  return job_.has_ended() && !job_.is_done() &&
         std::ranges::any_of(membership_.leaving(), may_have_some) && has_all_reports() &&
         has_lost_tiles();
}

// An open job is counted when a client asks. The closed jobs may be thousands, so their figures
// come from the audits, which are spread over many ticks.
void KeptImage::describe_copies(pb::JobInfo& info) const {
  if (job_.record().progress() == 0)
    return info.set_copies(membership_.independent_copies(membership_.spread_of_jobs()));
  if (is_safe_in_the_store()) return info.set_copies(membership_.most_copies());
  if (film_ != nullptr && counted_at_ != membership_.copies_revision()) {
    std::vector<uint32_t> counts = film_->recorded();
    for (uint32_t tile = 0; tile < counts.size(); ++tile) {
      if (film_->is_stored(tile) && !context_.store.is_out_of_reach) counts[tile] = 0;
    }
    copies_ = reports_.audit(counts, membership_).fewest_copies;
    counted_at_ = membership_.copies_revision();
  }
  info.set_copies(copies_.value_or(0));
  const bool is_unsure = !may_repair() || (is_stored() && context_.store.is_unheard() &&
                                           !context_.store.link().cannot_list());
  info.set_counting_copies(counted_at_ != membership_.copies_revision() || is_unsure);
  info.set_short_of_copies(copies_ && !is_unsure &&
                           *copies_ < max(2U, membership_.wanted_copies()));
}

// A transient job's image is looked at once, and a cancelled job has no finished image.
bool KeptImage::is_for_the_store() const {
  return context_.store.exists() && !job_.record().transient() &&
         (!job_.has_ended() || job_.is_done());
}

bool KeptImage::is_stored() const {
  if (stored_) return stored_->is_whole();
  const pb::JobRecord& record = job_.record();
  return record.is_stored() && context_.store.has_image(record.id(), record.tiles())
                                   .value_or(context_.farm.vouches_for(record));
}

bool KeptImage::store_may_have_more() const {
  if (!is_for_the_store()) return false;
  const bool is_listed =
      stored_ ? stored_->is_listed()
              : context_.store.has_image(job_.id(), job_.record().tiles()).has_value();
  return !is_listed || context_.store.has_hope_for(job_.id());
}

bool KeptImage::awaits_its_listing() const {
  return stored_ && job_.is_done() && !stored_->is_listed() && !stored_->is_whole() &&
         !context_.store.is_failing;
}

void KeptImage::evict() {
  FERRY_ASSERT(film_ == nullptr && is_stored());
  reports_ = {};
  note_change();
  is_evicted_ = true;
}

bool KeptImage::returns_to_the_workers(bool needs_tracing) {
  if (!is_evicted_ || (is_stored() && !needs_tracing)) return false;
  FERRY_ASSERT(reports_.empty());
  is_evicted_ = false;
  return true;
}

}  // namespace ferry
