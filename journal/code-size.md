# Layers and code size

## The problem

In release 0.1.0, 28 of 34 packages formed one import cycle. The packages became [seven layers](../docs/architecture.md#the-code), and
the aim was to fit release 0.2.0 into 39,000 lines of Java in the module `product`. **That aim is missed.** The same code had about
34,300 lines in 0.1.0, and now has about 57,900: 39,900 of code, 6,800 of imports, 5,800 blank and 5,400 of comments.

## What is enforced

`LayerArchitectureTest` checks the direction of the layers, that no packages form a cycle, and that capture, shipping and apply do not
import each other. It also checks that only `platform.task` starts threads, and that each package states its job.

## The search for redundancy

The guess was that the new features had repeated thousands of lines. It was wrong: all these changes together saved about 200.

| Search | Found | Result |
|---|---|---|
| Runs of six equal or similar lines | 293 pairs, of which 287 have only the same structure: options, constructors and test steps | One base class for reporting commands, and one for benchmarks |
| JDBC boilerplate | 150 copies of a one-column mapper | Scalar queries in `Sql`, the largest saving |
| Catalog queries, SQLSTATEs, deadlines and key lists | Several private variants of each | One of each. The helpers are as long as what they replace |
| Methods without a caller, in the bytecode | About ten | Deleted |
| Parallel comparison and repair | None: `verify` and anti-entropy already shared the package `comparison` | |
| Long files and methods | No file above 400 lines, and no method above 70 | |

## Rejected

- **Records instead of classes that only store their constructor's arguments.** That saves lines, but exposes every field.
- **One context object instead of long constructors.** The longest, `Applier`'s, has nine parameters and one caller. A shared context
  would hide what a class depends on.
- **Renaming stored names.** `rowship.knowledge`, `lane`, `parcel_id`, `shape_id` and `frontier` keep the terms of 0.1.0, as do JSON
  fields and metrics, because two releases exchange some of them and users' programs read others.

A substantially smaller module therefore needs fewer features. The table exchange alone has 2,750 lines.
