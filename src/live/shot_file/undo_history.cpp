#include "live/shot_file/undo_history.h"

namespace ferry {

void UndoHistory::push(WorkingCopy copy) {
  steps_.push_back({std::move(copy)});
  if (steps_.size() > kMostSteps) steps_.pop_front();
  ++depth_;
}

void UndoHistory::pop() {
  steps_.pop_back();
  --depth_;
}

// Edits with no save by the page between them count as one.
void UndoHistory::note_edit(const WorkingCopy& saved, const std::string& text) {
  const std::string before = saved.text();
  if (text == before) return;
  const auto after = std::make_shared<const std::string>(text);
  for (Step& step : steps_) {
    if (step.later_edits.empty() || *step.later_edits.back().after != before)
      step.later_edits.push_back({saved});
    step.later_edits.back().after = after;
  }
}

WorkingCopy UndoHistory::last(const WorkingCopy::Read& read) const {
  WorkingCopy copy = steps_.back().copy;
  for (const FileEdit& edit : steps_.back().later_edits)
    copy.rebase(edit.before, fitted_to_scene(*edit.after, read), read);
  return copy;
}

}  // namespace ferry
