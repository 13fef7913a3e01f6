#include "import/usd/prototypes.h"

namespace ferry::usd {

AssetKey Prototypes::receive_geometry(const Record& record) {
  const Json into = record.fields()["into"];
  if (!into) return 0;
  Prototype& prototype = open(into);
  prototype.has_meshes = true;
  return prototype.key;
}

Prototypes::Prototype& Prototypes::open(const Json& name) {
  Prototype& prototype = prototypes_[name.text()];
  if (prototype.is_placed) name.fail("names a prototype that has been placed already");
  prototype.key = hash_text(name.text()) | 1;
  return prototype;
}

void Prototypes::add_instances(const Record& record) {
  const Json fields = record.fields();
  const auto found = prototypes_.find(fields["prototype"].text());
  if (found == prototypes_.end()) fields["prototype"].fail("names no prototype");
  Prototype& prototype = found->second;
  prototype.is_placed = true;
  Nested copies{&prototype, record.array<Transform>(fields["transforms"]),
                fields["key_count"] ? fields["key_count"].integer() : 1};
  if (!Course::may_have(copies.key_count) || copies.transforms.size() % copies.key_count != 0)
    fields["key_count"].fail("does not fit the transforms");
  const uint64_t each = prototype.instances + (prototype.has_meshes ? 1 : 0);
  if (copies.size() == 0) return;

  Prototype* const outer = fields["into"] ? &open(fields["into"]) : nullptr;
  uint64_t& total = outer != nullptr ? outer->instances : instances_;
  if (each > (kMaxInstances - min(total, kMaxInstances)) / copies.size())
    throw BadInput("{}: brings the instances to more than {}", record.place(), kMaxInstances);
  total += each * copies.size();
  if (outer == nullptr) {
    for (size_t i = 0; i < copies.size(); ++i)
      place(prototype, copies[i], record.place(), fields["place"].text());
    return;
  }

  outer->depth = max(outer->depth, prototype.depth + 1);
  if (outer->depth > kMaxDepth)
    throw BadInput("{}: instances are nested more than {} deep", record.place(), kMaxDepth);
  if (record.size() > memory_)
    throw BadInput("{}: the instances within prototypes need more --memory", record.place());
  memory_ -= record.size();
  outer->nested.push_back(std::move(copies));
}

void Prototypes::add_nested(const Record& record, const std::function<Transform(AssetKey)>& fill) {
  Prototype& outer = open(record.fields()["into"]);
  const std::string name = fmt::format("{:x} {}", outer.key, outer.nested.size());
  Prototype& inner = prototypes_[name];
  inner = {.key = hash_text(name) | 1, .has_meshes = true, .is_placed = true, .is_volume = true};
  outer.nested.push_back({&inner, {fill(inner.key)}, 1});
  outer.depth = max(outer.depth, 1);
  ++outer.instances;
}

uint64_t Prototypes::id_of_volume(uint64_t shared_id, const std::string& place) {
  constexpr uint64_t kEntryBytes = 64;
  if (memory_ < kEntryBytes)
    throw BadInput("{}: the instances of volumes need more --memory", place);
  memory_ -= kEntryBytes;
  const uint64_t earlier = copies_of_volumes_[shared_id]++;
  return earlier == 0 ? shared_id : hash_of(shared_id, earlier) | 1;
}

void Prototypes::place(const Prototype& prototype, const TransformKeys& to_world,
                       const std::string& place, const std::string& object) {
  const std::optional<Course> solid = to_world.invertible_course();
  if (!solid) return;
  if (prototype.has_meshes) {
    const uint64_t id = instance_id(prototype.key, *solid, object);
    sink_.add_instance(prototype.is_volume ? id_of_volume(id, place) : id, prototype.key, *solid,
                       place, object);
  }
  for (const Nested& nested : prototype.nested) {
    for (size_t i = 0; i < nested.size(); ++i)
      this->place(*nested.prototype, to_world * nested[i], place, object);
  }
}

}  // namespace ferry::usd
