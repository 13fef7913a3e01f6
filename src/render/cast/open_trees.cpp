#include "render/cast/open_trees.h"

namespace ferry {
namespace {

OpenTree mark(Step step) {
  const auto records = OpenTree::Records::without_memory(step);
  return {{records, records}};
}

}  // namespace

OpenTrees::OpenTrees(const SceneMap& map, RegionFinder& regions)
    : map_(map),
      regions_(regions),
      trees_(kBelowZero + TreeLink::kFirstMember, mark(Step::kTurning)) {
  zero()[kEndOfSpace] = mark(Step::kEndOfSpace);
  zero()[TreeLink::kMap].records = {OpenTree::Records::of(map.nodes().data(), Step::kMapNode),
                                    OpenTree::Records::without_memory(Step::kSite)};
}

void OpenTrees::set_top(std::shared_ptr<const TreeTop> top) {
  if (top == top_) return;
  close_members();
  top_ = std::move(top);
  if (!top_) return;
  const size_t count = kBelowZero + TreeLink::kFirstMember + top_->members().size();
  if (count > trees_.size()) trees_.resize(count, mark(Step::kTurning));
  zero()[TreeLink::kTop].open(top_->nodes().data(), top_->leaves().data());
}

bool OpenTrees::open_member(int32_t number) {
  OpenTree& member = zero()[number];
  if (member.resident != nullptr) return true;
  const auto [site, tree] = top_->members()[number - TreeLink::kFirstMember];
  const ResidentRegion* resident = regions_.find(site);
  if (resident == nullptr) return false;
  member.open(site, *resident, resident->geometry(), tree);
  open_members_.push_back(number);
  return true;
}

void OpenTrees::close_members() {
  for (const int32_t number : open_members_) zero()[number] = mark(Step::kTurning);
  open_members_.clear();
  ++closings_;
}

OpenTrees::Prototype OpenTrees::find_prototype(AssetKey key, const OpenTree& list) const {
  const Companion& companion = *list.resident->find(key);
  Prototype found{.key = key, .closings = closings_, .trees = companion.trees()};
  if (found.trees != 0) {
    found.first_tree.open(list.site, *list.resident, *companion.prototype(),
                          std::countr_zero(found.trees));
  }
  if (const TreeLink* root = top_ ? top_->root_of_prototype(key) : nullptr) found.root = *root;
  return found;
}

}  // namespace ferry
