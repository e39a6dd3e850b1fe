-- An office of format 1 cannot apply rowship.replaced_row, so its rows wait here until every office is upgraded.
CREATE TABLE rowship.format1_replaced_row (LIKE rowship.replaced_row INCLUDING ALL);
