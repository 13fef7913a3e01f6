#include "import/pbrt/transform_directive.h"

#include <array>

namespace ferry::pbrt {
namespace {

Vec3d take_vector(Lexer& lexer) {
  return {lexer.take_number(), lexer.take_number(), lexer.take_number()};
}

// Sixteen numbers, column by column.
Transform take_matrix(Lexer& lexer, const Place& place) {
  if (lexer.kind() != Lexer::Kind::kOpen) lexer.expected("[");
  lexer.advance();
  std::array<Vec3d, 4> columns;
  std::array<double, 4> last_row{};
  for (size_t i = 0; i < 4; ++i) {
    columns[i] = take_vector(lexer);
    last_row[i] = lexer.take_number();
  }
  if (lexer.kind() != Lexer::Kind::kClose) lexer.expected("] after sixteen numbers");
  lexer.advance();
  const double w = last_row[3];
  if (!(max_component(abs(Vec3d{last_row[0], last_row[1], last_row[2]})) < 1e-6 * std::abs(w))) {
    place.fail("Ferry cannot use a projective transform");
  }
  return {{columns[0] / w, columns[1] / w, columns[2] / w}, columns[3] / w};
}

// From the world to the camera.
Transform take_look_at(Lexer& lexer, const Place& place, Vec3d& up) {
  const Vec3d eye = take_vector(lexer);
  const Vec3d forward = normalize(take_vector(lexer) - eye);
  up = take_vector(lexer);
  const Vec3d right = normalize(cross(up, forward));
  const auto to_camera = Transform{{right, cross(forward, right), forward}, eye}.inverse();
  if (!to_camera) place.fail("LookAt has no direction, or its up vector lies along it");
  return *to_camera;
}

Transform take_rotation(Lexer& lexer, const Place& place) {
  const double degrees = lexer.take_number();
  const Vec3d axis = take_vector(lexer);
  if (degrees == 0) return {};
  if (!std::isnormal(length_squared(axis))) place.fail("Rotate has no axis");
  return Transform::rotate(degrees, axis);
}

}  // namespace

TransformKeys CurrentTransform::over(const Times& times) const {
  if (start == end) return start;
  const Course course = TransformKeys(std::array{start, end}).invertible_course().value_or(start);
  const auto share_at = [&](double time) {
    return (time - times.start) / max(times.end - times.start, 1e-100);
  };
  const double first = share_at(times.shutter_open);
  const double last = share_at(times.shutter_close);
  const bool also_rests = min(first, last) < 0 || max(first, last) > 1;
  // The one number has many factors, so a key is often just where the rest ends.
  std::vector<Transform> keys(also_rests ? 61 : start.linear == end.linear ? 2 : 5);
  for (size_t key = 0; key < keys.size(); ++key) {
    const double share = mix(first, last, time_of_key(key, keys.size()));
    keys[key] = share < 1 ? course.at(share) : end;
  }
  return TransformKeys(keys);
}

bool follow_transform_directive(std::string_view directive, const Place& place, Lexer& lexer,
                                ActiveTimes active, CurrentTransform& current) {
  Transform step;
  Vec3d up;
  if (directive == "Translate") {
    step = Transform::translate(take_vector(lexer));
  } else if (directive == "Scale") {
    step = Transform::scale(take_vector(lexer));
  } else if (directive == "Rotate") {
    step = take_rotation(lexer, place);
  } else if (directive == "LookAt") {
    step = take_look_at(lexer, place, up);
  } else if (directive == "ConcatTransform" || directive == "Transform") {
    step = take_matrix(lexer, place);
  } else if (directive != "Identity") {
    return false;
  }
  const auto apply = [&](Transform& transform) {
    transform = directive == "Transform" || directive == "Identity" ? step : transform * step;
    if (!is_finite(transform.linear) || !is_finite(transform.translation)) {
      place.fail("the transform is out of range");
    }
  };
  if (active.start) apply(current.start);
  if (active.end) apply(current.end);
  if (active.start &&
      (directive == "LookAt" || directive == "Transform" || directive == "Identity"))
    current.look_at_up = current.start.vector(up);
  return true;
}

}  // namespace ferry::pbrt
