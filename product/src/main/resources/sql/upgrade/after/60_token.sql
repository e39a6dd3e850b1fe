DROP FUNCTION rowship.get_first_holder(bigint);
