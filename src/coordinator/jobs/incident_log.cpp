#include "coordinator/jobs/incident_log.h"

namespace ferry {
namespace {

// The workers of one machine are found to be down within this many seconds of each other.
constexpr double kSameLossSeconds = 2;

}  // namespace

void IncidentLog::note_election(pb::JobRecord& record) const {
  pb::Incident* incident = add(pb::Incident::ELECTION, record);
  if (incident == nullptr) return;
  incident->add_names(context_.options.name);
  const double last_news = max(record.counted_at(), record.submitted_at()) - record.submitted_at();
  incident->set_silent_for(max(0.0, incident->after() - last_news));
}

void IncidentLog::review(bool is_tracing, pb::JobRecord& record) {
  if (!is_tracing) {
    were_up_ = {};
    membership_revision_ = 0;
    return;
  }
  if (membership_revision_ == membership_.revision()) return;
  membership_revision_ = membership_.revision();
  for (const auto& [worker, session] : were_up_) {
    if (!membership_.is_up(worker) || membership_[worker].record.session() != session)
      note_loss(worker, record);
  }
  were_up_.clear();
  for (const WorkerNumber worker : membership_.up()) {
    if (!membership_[worker].is_drained())
      were_up_.emplace_back(worker, membership_[worker].record.session());
  }
}

void IncidentLog::note_loss(WorkerNumber worker, pb::JobRecord& record) const {
  const double after = context_.runtime.unix_seconds() - record.submitted_at();
  pb::Incident* incident =
      record.incidents().empty() ? nullptr : &*record.mutable_incidents()->rbegin();
  if (incident == nullptr || incident->kind() != pb::Incident::WORKERS_LOST ||
      after - incident->after() > kSameLossSeconds) {
    incident = add(pb::Incident::WORKERS_LOST, record);
    if (incident == nullptr) return;
    incident->set_reason(membership_.info(worker).trouble());
  }
  incident->set_workers(incident->workers() + 1);
  if (incident->names_size() < kMostNames) incident->add_names(membership_[worker].record.name());
}

// Returns null if the record has no room for another incident.
pb::Incident* IncidentLog::add(pb::Incident::Kind kind, pb::JobRecord& record) const {
  if (record.incidents_size() >= kMostIncidents) return nullptr;
  pb::Incident* incident = record.add_incidents();
  incident->set_kind(kind);
  incident->set_after(max(0.0, context_.runtime.unix_seconds() - record.submitted_at()));
  incident->set_progress(record.progress());
  return incident;
}

}  // namespace ferry
