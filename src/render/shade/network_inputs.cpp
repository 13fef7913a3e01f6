#include "render/shade/network_inputs.h"

#include "base/math/basis.h"
#include "geometry/instance_number.h"
#include "shading/network/primvar_layout.h"

namespace ferry {
namespace {

Vec2f uv_of_a_corner(const HitPrimitive& hit, uint8_t set) {
  if (hit.is<Triangles>()) return hit.as<Triangles>().packed.uvs(set)[0];
  return MovingTriangles::uvs(*hit.region, hit.as<MovingTriangles>(), set)[0];
}

}  // namespace

WideVec3 NetworkInputs::operator[](ProgramInput input) const {
  using enum ProgramInput;
  switch (input) {
    case kPosition: return to_float(surfaces_.point.position + widen(origin_));
    case kObjectPosition: return object_position();
    case kNormal: return surfaces_.smooth_normal;
    case kTangent: {
      const WideVec3 along = cross(bitangent(), surfaces_.smooth_normal);
      return select(dot(along, surfaces_.uvs.u_gradient) < 0, -along, along);
    }
    case kBitangent: return bitangent();
    case kView: return hits_.packet.ray.direction;
    case kFirstStep: return step(0);
    case kSecondStep: return step(1);
    case kWidth: return {hits_.cones.width, hits_.cones.width, hits_.cones.width};
    case kToObjectX: return to_object({1, 0, 0});
    case kToObjectY: return to_object({0, 1, 0});
    case kToObjectZ: return to_object({0, 0, 1});
    case kU: return coordinate(0, false);
    case kV: return coordinate(0, true);
    case kSecondU: return coordinate(1, false);
    case kSecondV: return coordinate(1, true);
    case kInstancePlace: return instance_place();
    default: return {};
  }
}

// The first few choices where the camera's ray lands are spread evenly over a pixel's samples.
Floats NetworkInputs::random(uint16_t salt) const {
  const Floats hashed = gather([&](int lane) {
    const auto words = std::bit_cast<std::array<uint64_t, 3>>(std::array{
        in_lane(hits_.packet.ray.origin, lane), in_lane(hits_.packet.ray.direction, lane)});
    const Vec3f excess = in_lane(hits_.packet.ray.excess, lane);
    return unit_float(hash_of(words[0], words[1], words[2],
                              bits_of(excess.x + excess.y + excess.z + 0.0f), salt));
  });
  const Packet& packet = hits_.packet;
  const Mask is_first = packet.bounce == 0 && gather([&](int lane) {
                          return packet.paths[lane]->role == PathRay::Role::kPath;
                        });
  if (salt >= 4 || !any(is_first)) return hashed;
  return select(is_first, packet.sampler(hits_.frame).draw(kNetworkNumbers)[salt], hashed);
}

WideVec3 NetworkInputs::object_position() const {
  return gather([&](int lane) {
    const HitPrimitive& hit = surfaces_.hits[lane];
    const Vec3d point = in_lane(surfaces_.point.position, lane);
    const ObjectSpace& space = networks_[lane]->space;
    if (space.is_in_prototype == 0 || hit.pose == nullptr) return space.point(point + origin_);
    const Vec3d offset = point - to_double(hit.pose->position) + to_double(hit.excess);
    return space.point(to_double(hit.pose->to_object) * offset);
  });
}

WideVec3 NetworkInputs::to_object(Vec3f direction) const {
  return gather([&](int lane) {
    const Pose* pose = surfaces_.hits[lane].pose;
    const ObjectSpace& space = networks_[lane]->space;
    const bool is_placed = space.is_in_prototype != 0 && pose != nullptr;
    return space.to_object * (is_placed ? pose->to_object * direction : direction);
  });
}

// As for a plain normal map (texture_targets.h), it is the way in which v grows fastest.
WideVec3 NetworkInputs::bitangent() const {
  const WideVec3& normal = surfaces_.smooth_normal;
  const WideVec3& gradient = surfaces_.uvs.v_gradient;
  WideVec3 otherwise = BasisOf<Floats>::around(normal).bitangent;
  if (surfaces_.fibres)
    otherwise = normalize_or(cross(normal, surfaces_.fibres->tangent), otherwise);
  return normalize_or(gradient - normal * dot(gradient, normal), otherwise);
}

WideVec3 NetworkInputs::step(int side) const {
  if (!steps_) steps_ = steps_across(hits_.cones.direction, surfaces_.point.normal);
  return (*steps_)[side];
}

WideVec3 NetworkInputs::coordinate(uint8_t set, bool is_v) const {
  const UvPoints& uvs = set == 0 ? surfaces_.uvs : *surfaces_.second_uvs;
  const WideVec3& gradient = is_v ? uvs.v_gradient : uvs.u_gradient;
  WideVec2 uv = uvs.uv;
  // A blend of three equal corners may be a rounding off, and the number of a face must not be.
  if (const Mask is_level = max_component(abs(gradient)) == 0; any(is_level) && !surfaces_.fibres) {
    uv = gather([&](int lane) {
      return is_level[lane] ? uv_of_a_corner(surfaces_.hits[lane], set) : in_lane(uvs.uv, lane);
    });
  }
  return {is_v ? uv.y : uv.x, dot(gradient, step(0)), dot(gradient, step(1))};
}

WideVec3 NetworkInputs::instance_place() const {
  return gather([&](int lane) {
    const HitPrimitive& hit = surfaces_.hits[lane];
    const uint32_t number = hit.pose != nullptr ? number_in(*hit.instance_id).value_or(0) : 0;
    const uint32_t row = number / kInstancesInRow;
    return Vec3f{static_cast<float>(number % kInstancesInRow), static_cast<float>(row), 0};
  });
}

}  // namespace ferry
