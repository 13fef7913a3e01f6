#include "import/usd/prototypes.h"

#include "bake/placings.h"

namespace ferry::usd {
namespace {

constexpr uint64_t kEntryBytes = 64;

AssetKey key_of_nest(AssetKey prototype) { return hash_of(prototype, 1) | 1; }

// An instance turns its nest in floats, so a nest that is far from its own zero is kept about its
// midst.
Vec3d origin_of_nest(const Prototype& prototype) {
  const auto [lower, upper] = prototype.origins;
  const Vec3d midst = (lower + upper) / 2.0;
  const bool is_far =
      is_finite(midst) && max_component(abs(midst)) > 4 * max_component(upper - lower);
  return is_far ? midst : Vec3d{};
}

InstanceNumber after(InstanceNumber first, size_t count) {
  if (!first) return std::nullopt;
  return *first + count;
}

// As lights in copies are named.
std::string label_of(const std::string& instancer, std::span<const int64_t> ids, size_t copy) {
  return ids.empty() ? "" : fmt::format("{}#{}", instancer, ids[copy]);
}

// Instances that lie in one cell can be a nest. One that is too wide for that is in none.
using Cell = std::optional<std::array<double, 3>>;

Cell cell_of(const Bounds& bounds) {
  constexpr double kSide = Prototype::kWidestNest / 2;
  const Vec3d place = (bounds.lower + bounds.upper) / (2 * kSide);
  if (!is_finite(place) || max_component(bounds.upper - bounds.lower) > kSide) return std::nullopt;
  return std::array{std::round(place.x), std::round(place.y), std::round(place.z)};
}

// Some of a list's instances, with all the keys of each.
struct Members {
  std::vector<Transform> transforms;
  std::vector<uint32_t> numbers;
};

std::map<Cell, Members> members_by_cell(const Prototype::Copies& copies,
                                        const SpillArray<Transform>& all) {
  std::map<Cell, Members> cells;
  const std::vector<Transform> transforms =
      all.read(copies.first_transform, copies.count * copies.key_count);
  for (size_t i = 0; i < copies.count; ++i) {
    const std::span keys = std::span(transforms).subspan(i * copies.key_count, copies.key_count);
    Members& members = cells[cell_of(placed(copies.prototype->origins, keys[0]))];
    members.transforms.insert(members.transforms.end(), keys.begin(), keys.end());
    if (copies.first_number) members.numbers.push_back(*after(copies.first_number, i));
  }
  return cells;
}

}  // namespace

Prototype* Prototypes::receive_geometry(const Record& record, Vec3d origin) {
  const Json into = record.fields()["into"];
  if (!into) return nullptr;
  Prototype& prototype = open(into);
  prototype.has_meshes = true;
  prototype.is_animated |= record.fields()["is_animated"].boolean_or(false);
  prototype.origins.add(origin);
  return &prototype;
}

Prototype& Prototypes::open(const Json& name) {
  Prototype& prototype = prototypes_[name.text()];
  if (prototype.is_placed) name.fail("names a prototype that has been placed already");
  const std::string& text = name.text();
  prototype.key = hash_text(text) | 1;
  prototype.name = hash_text(std::string_view(text).substr(0, text.find('+'))) | 1;
  return prototype;
}

void Prototypes::close(Prototype& prototype) {
  if (!prototype.is_placed) closed_.push_back(&prototype);
  prototype.is_placed = true;
}

void Prototypes::charge_entry(const std::string& place, std::string_view what) {
  if (memory_ < kEntryBytes) throw BadInput("{}: the instances {} need more --memory", place, what);
  memory_ -= kEntryBytes;
}

Prototype::Copies Prototypes::keep(Prototype& prototype, std::span<const Transform> transforms,
                                   size_t key_count, InstanceNumber first_number,
                                   bool is_animated) {
  const Copies copies{&prototype, transforms_.size(), transforms.size() / key_count,
                      key_count,  first_number,       is_animated};
  for (const Transform& transform : transforms) transforms_.push_back(transform);
  return copies;
}

void Prototypes::for_each(const Copies& copies,
                          const std::function<void(const Placing&)>& take) const {
  const size_t keys = copies.key_count;
  const size_t most = divide_up(size_t{256}, keys) * keys;
  for (size_t first = 0; first < copies.count * keys; first += most) {
    const std::vector<Transform> some =
        transforms_.read(copies.first_transform + first, min(most, copies.count * keys - first));
    std::vector<uint32_t> listed;
    if (copies.first_listed_number)
      listed = numbers_.read(*copies.first_listed_number + first / keys, some.size() / keys);
    for (size_t i = 0; i < some.size(); i += keys) {
      take({TransformKeys(std::span(some).subspan(i, keys)),
            listed.empty() ? after(copies.first_number, (first + i) / keys) : listed[i / keys],
            copies.is_animated});
    }
  }
}

void Prototypes::add_instances(const Record& record) {
  const Json fields = record.fields();
  const auto found = prototypes_.find(fields["prototype"].text());
  if (found == prototypes_.end()) fields["prototype"].fail("names no prototype");
  Prototype& prototype = found->second;
  close(prototype);
  const std::vector<Transform> transforms = record.array<Transform>(fields["transforms"]);
  const size_t keys = fields["key_count"] ? fields["key_count"].integer() : 1;
  if (!Course::may_have(keys) || transforms.size() % keys != 0)
    fields["key_count"].fail("does not fit the transforms");
  if (transforms.empty()) return;
  drifts_ = drifts_ || fields["drifts"].boolean_or(false);
  InstanceNumber first;
  if (fields["first_number"]) first = fields["first_number"].integer();
  const bool is_animated = fields["is_animated"].boolean_or(false);

  if (fields["into"])
    return add_copies(open(fields["into"]), keep(prototype, transforms, keys, first, is_animated),
                      record.place());
  Target world{record.place(), fields["place"].text()};
  const std::vector<int64_t> ids = record.array<int64_t>(fields["ids"]);
  const std::string instancer = ids.empty() ? "" : fields["instancer"].text();
  if (!ids.empty() && (ids.size() * keys != transforms.size() || instancer.empty()))
    fields["ids"].fail("do not fit the transforms");
  if (prototype.flat_instances() <= Prototype::kFewInstances) {
    for (size_t i = 0; i < transforms.size(); i += keys) {
      world.label = label_of(instancer, ids, i / keys);
      place(prototype,
            {TransformKeys(std::span(transforms).subspan(i, keys)), after(first, i / keys),
             is_animated},
            world);
    }
    return;
  }
  const Waiting waiting{keep(prototype, transforms, keys, first, is_animated), world.place.size(),
                        world.object.size(), instancer.size()};
  prototype.in_world += waiting.copies.count;
  waiting_.add(bytes_of(std::span(&waiting, 1)));
  waiting_.add(bytes_of(world.place));
  waiting_.add(bytes_of(world.object));
  waiting_.add(bytes_of(instancer));
  waiting_.add(bytes_of(ids));
}

void Prototypes::add_copies(Prototype& outer, const Copies& copies, const std::string& place) {
  const Prototype& inner = *copies.prototype;
  outer.depth = max(outer.depth, inner.depth + 1);
  if (outer.depth > kMaxDepth)
    throw BadInput("{}: instances are nested more than {} deep", place, kMaxDepth);
  if (inner.flat_instances() == 0) return;
  charge_entry(place, "within prototypes");
  outer.copies.push_back(copies);
  for_each(copies, [&](const Placing& own) {
    outer.origins.add(placed(inner.origins, own.keys.keys()[0]));
  });
  outer.inner_instances += static_cast<double>(copies.count) * inner.flat_instances();
  outer.holds_volumes = outer.holds_volumes || inner.holds_volumes || inner.is_volume;
  outer.is_animated |= copies.is_animated || inner.is_animated;
  if (outer.place.empty()) outer.place = place;
}

void Prototypes::add_volume(const Record& record, const std::function<Transform(AssetKey)>& fill) {
  Prototype& outer = open(record.fields()["into"]);
  const std::string name = fmt::format("{:x} {}", outer.key, outer.copies.size());
  const auto [entry, is_new] = prototypes_.try_emplace(name);
  if (!is_new) record.fields()["into"].fail("names a prototype whose volume exists already");
  Prototype& inner = entry->second;
  inner.key = inner.name = hash_text(name) | 1;
  inner.has_meshes = inner.is_volume = true;
  inner.origins.add(Vec3d{});
  close(inner);
  add_copies(outer, keep(inner, std::array{fill(inner.key)}, 1, {}, false), record.place());
}

// It can then be multiplied out at the cost of a few instances. It stays as it is if the cells
// would be too many.
void Prototypes::gather_into_cells(Prototype& wide) {
  constexpr size_t kMostCells = 1024;
  std::map<Cell, Prototype*> holders = {{std::nullopt, &wide}};
  for (const Copies& copies : wide.copies) {
    for (const auto& entry : members_by_cell(copies, transforms_)) holders.try_emplace(entry.first);
    if (holders.size() > kMostCells) return;
  }
  wide.inner_instances = 0;
  memory_ += wide.copies.size() * kEntryBytes;
  for (const Copies& copies : std::exchange(wide.copies, {})) {
    for (const auto& [cell, members] : members_by_cell(copies, transforms_)) {
      Prototype*& holder = holders[cell];
      if (holder == nullptr) holder = &cells_.emplace_back();
      Copies some =
          keep(*copies.prototype, members.transforms, copies.key_count, {}, copies.is_animated);
      if (!members.numbers.empty()) some.first_listed_number = numbers_.size();
      for (const uint32_t number : members.numbers) numbers_.push_back(number);
      add_copies(*holder, some, wide.place);
    }
  }
  for (const auto& [cell, holder] : holders) {
    if (!cell) continue;
    holder->key = hash_bytes(bytes_of(std::span<const double>(*cell)), wide.key) | 1;
    holder->name = hash_bytes(bytes_of(std::span<const double>(*cell)), wide.name) | 1;
    holder->depth = 0;  // It is no level of the source's.
    close(*holder);
    add_copies(wide, keep(*holder, std::array{Transform{}}, 1, {}, false), wide.place);
  }
}

void Prototypes::finish(Warnings& warnings) {
  if (waiting_.size() != 0) place_the_waiting(warnings);
  for (const std::string& place : unlabelled_) {
    warnings.unsupported(Unsupported::kOutputs, place,
                         "its copies hold too many instances to be told apart, so they are one in "
                         "the Cryptomatte of instances");
  }
}

void Prototypes::place_the_waiting(Warnings& warnings) {
  for (Prototype* prototype : std::exchange(closed_, {})) {
    if (prototype->is_wide()) gather_into_cells(*prototype);
    closed_.push_back(prototype);
  }
  plan_nests(closed_);
  for (const Prototype* prototype : closed_) {
    if (!prototype->is_nest) continue;
    if (prototype->is_wide()) {
      warnings.unsupported(Unsupported::kGeometry, prototype->place,
                           "nested instances that lie so far apart, and are too many to multiply "
                           "out, are placed only roughly");
    }
    place_members(*prototype, {Transform::translate(-origin_of_nest(*prototype))},
                  {.place = prototype->place, .nest = key_of_nest(prototype->key)});
  }
  for (uint64_t offset = 0; offset < waiting_.size();) {
    const Waiting waiting = waiting_.read<Waiting>(offset, 1)[0];
    offset += sizeof(waiting);
    const auto next_text = [&](uint64_t size) {
      const Bytes text = waiting_.read<uint8_t>(offset, size);
      offset += size;
      return std::string(text_of(text));
    };
    Target world{next_text(waiting.place_size), next_text(waiting.object_size)};
    const std::string instancer = next_text(waiting.instancer_size);
    const std::vector<int64_t> ids =
        waiting_.read<int64_t>(offset, instancer.empty() ? 0 : waiting.copies.count);
    offset += ids.size() * sizeof(int64_t);
    size_t copy = 0;
    const Prototype& prototype = *waiting.copies.prototype;
    for_each(waiting.copies, [&](const Placing& placing) {
      world.label = label_of(instancer, ids, copy++);
      place(prototype, placing, world);
      if (prototype.holds_lifted) place_lifted(prototype, placing, world);
    });
  }
}

void Prototypes::place(const Prototype& prototype, const Placing& placing, const Target& target) {
  if (prototype.is_nest) {
    give(prototype, key_of_nest(prototype.key),
         placing * Placing{Transform::translate(origin_of_nest(prototype))}, target);
  } else {
    place_members(prototype, placing, target);
  }
}

void Prototypes::place_members(const Prototype& prototype, const Placing& placing,
                               const Target& target) {
  if (prototype.has_meshes && !prototype.is_lifted) give(prototype, prototype.key, placing, target);
  for (const Copies& copies : prototype.copies) {
    const Prototype& inner = *copies.prototype;
    if (inner.holds_lifted && inner.members == 0) continue;
    for_each(copies, [&](const Placing& own) { place(inner, placing * own, target); });
  }
}

void Prototypes::place_lifted(const Prototype& prototype, const Placing& placing,
                              const Target& target) {
  if (prototype.is_lifted) give(prototype, prototype.key, placing, target);
  for (const Copies& copies : prototype.copies) {
    const Prototype& inner = *copies.prototype;
    if (!inner.holds_lifted) continue;
    for_each(copies, [&](const Placing& own) { place_lifted(inner, placing * own, target); });
  }
}

void Prototypes::give(const Prototype& prototype, AssetKey key, const Placing& placing,
                      const Target& target) {
  std::optional<Course> solid =
      drifts_ ? placing.keys.drifting_course() : placing.keys.invertible_course();
  if (!solid) return;
  solid->is_animated = placing.is_animated || prototype.is_animated;
  const bool is_nest = key != prototype.key;
  uint64_t id =
      instance_id(is_nest ? key_of_nest(prototype.name) : prototype.name, *solid, target.object);
  if (is_nest ? prototype.holds_volumes : prototype.is_volume) {
    charge_entry(target.place, "of volumes");
    if (const uint64_t earlier = copies_of_volumes_[id ^ target.nest]++; earlier > 0)
      id = hash_of(id, earlier) | 1;
  }
  id = with_number(id, placing.number);
  sink_.add_instance(id, key, *solid, target.place, target.object, target.nest);
  if (target.label.empty()) return;
  // A hit in a nest does not know the id of the nest's own instance.
  if (is_nest) {
    unlabelled_.insert(target.place);
    return;
  }
  if (labels_.all.size() == Labels::kMost) {
    throw BadInput("{}: the Cryptomatte of instances can tell only {} apart", target.place,
                   Labels::kMost);
  }
  sink_.count_table(Labels::kBytesWhileBaking, target.place);
  labels_.add(id, target.label);
}

}  // namespace ferry::usd
